# The call on no events lacked the columns of friends

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** A query with `friends=` failed if `entries=` selected no event of one data set.
- **Cause:** Only an empty file got a friend's part for its branches. The call also uses files of which no entry is read.
- **Fix:** The first file of a data set without chunks gets that part too.
- **Test:** `test_skim_of_an_empty_entry_list_has_the_columns_of_a_friend`.
