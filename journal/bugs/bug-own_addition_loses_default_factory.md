# An own addition lacked its default factories

- **Found by:** an independent model that tested analyses.
- **Symptom:** Reading the result raised `KeyError` when chunks had different keys.
- **Cause:** Outputs are data, so a function as a factory was dropped.
- **Fix:** The executor calls the factory and sends its value, from which the client makes a new one. The value is text
  in the node's existing `factory` field, so that instances still form groups. A factory whose two calls differ is
  dropped as before.
- **Cost:** Two calls of each factory per chunk.
- **Test:** `tests/unit/outputs/test_empty_selections.py`.
