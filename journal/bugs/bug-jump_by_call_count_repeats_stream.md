# A jump by a count of calls gave every chunk the same numbers

**Found by** an independent model that tested random numbers, as a lead.

**Symptom.** `PCG64(1).jumped(count)` and `advance(count)` gave equal streams without an error.

**Cause.** The check of seeds saw only the constant 1.

**Fix.** Both methods report their argument as a seed.

**Test.** `test_jump_by_a_count_of_calls_is_refused` in tests/unit/test_script_state.py.
