# A skim's own `nJet` gave its jets to other events

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** A processor stored its number of good jets as `events["nJet"]`. A processor on the skim read other events' jets.
- **Cause:** The skim keeps that column and calls the real counter `nJet_items`, but `NanoAODSchema` divides by name, as
  it does in coffea. List sizes were compared only for friends.
- **Fix:** They are also compared with a counter that the file does not declare for that branch, and a difference fails
  the query. That covers stored skims, and a single replaced list such as `Jet_pt`. Refusing the skim was rejected, since a
  plain function reads it correctly. Using the real counter would hide the user's column.
- **Cost:** Parquet declares no counters, so its lists are always compared, and a count also reads one list.
- **Test:** `test_field_with_the_name_of_a_counter_needs_its_values`.
