# A factory was dropped in a list, a custom state or a base class

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** Reading the result raised `KeyError`; a `defaultdict` subclass with a lambda failed its query.
- **Cause:** [Factories](bug-own_addition_gets_frozen_index_factory.md) were sought only in the dicts among the
  attributes, and a subclass's factory also counted as an attribute.
- **Fix:** They are sought in lists, tuples, custom states and the contents of a base class too.
- **Test:** `test_factory_is_kept_in_any_part_of_the_state`.
