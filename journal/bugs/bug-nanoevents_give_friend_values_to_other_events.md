# NanoEvents gave a friend's values to the jets of other events

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** With a `Jet_score` that was padded to three values per event, `events.Jet.score` was shifted.
- **Cause:** A schema divides the content of every field by one branch's list sizes, and assumes that they are equal.
- **Fix:** The schema's form shows which branch supplies the sizes of each field. If either is a friend's, reading the
  field compares them.
- **Test:** `test_list_of_a_friend_needs_the_sizes_of_its_collection`
