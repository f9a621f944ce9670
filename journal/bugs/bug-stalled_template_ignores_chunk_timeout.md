# No timeout covered a stalled executor template

- **Found by:** an independent model that tested the core under load.
- **Symptom:** With `speculation=False`, a query hung beyond `chunk_timeout` beside an idle worker.
- **Cause:** The timeout began only once the run had an executor, and calls to a template had none.
- **Fix:** A run that gets no executor within `chunk_timeout`, or 20 s if that is longer, reports a start-up error, so its
  chunks go elsewhere. The transfer of the code does not count. A job with `requirements` is exempt, since its installation may be running. A template that does not
  answer a call within 60 s, or import its libraries within 600 s, is killed and replaced.
- **Cost:** The executors of such a template end with it.
- **Test:** `tests/unit/test_stalled_template.py`
