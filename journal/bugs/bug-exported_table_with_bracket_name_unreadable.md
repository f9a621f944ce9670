# An exported table with brackets in a field name was unreadable

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** uproot raised for the field `pos[3]` of a nested table, and read `pos[1]` as lists.
- **Cause:** That table was a TTree, in which brackets declare an array's size.
- **Fix:** A table with `[` or `/` in a field name is an RNTuple, with the usual copy for `hadd`.
- **Test:** `test_nested_table_is_readable_with_any_field_name`.
