# The items and attributes of an `AttrDict` diverged on workers

**Found by** an independent model that tested analysis code: after `config.update(...)`, `config.cut` kept its old value. 188a457 has it too.

**Cause.** Unpickling copies attributes into a new `__dict__`, which undoes `self.__dict__ = self`, and likewise a `__dict__` that the class shares.

**Fix.** In both cases the pickle assigns `__dict__` itself (`reduce_with_attributes`). A class that defines its own pickling keeps it.

**Test.** `tests/unit/test_attribute_dictionaries.py`.
