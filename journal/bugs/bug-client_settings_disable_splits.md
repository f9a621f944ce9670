# A setting of numpy or `decimal` disabled the splitting of chunks

- **Found by:** a model that ran the unit tests in another order.
- **Symptom:** Three tests of splitting failed in a process in which an earlier test had left a decimal precision of 10.
- **Cause:** The wrapper that applies the client's settings is a frame of `livehist.executor`, whose allocations never cause a split.
- **Fix:** It calls the analysis through the function at which the search for a call site ends. That test restores the precision.
- **Test:** `test_analysis_with_settings_of_the_client_is_split`.
