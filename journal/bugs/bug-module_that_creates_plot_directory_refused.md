# A module that creates a directory beside itself was refused

**Found by** an independent model that tested the clients and connectors with ordinary analyses. Release 188a457 refused it too.

**Symptom.** `(Path(__file__).parent / "plots").mkdir(exist_ok=True)` at a module's top level failed the query, and so did the suggested
`files=["plots"]` while that directory was empty.

**Cause.** Executors share one read-only directory of modules.

**Fix.** During an import whose results are compared, `os.mkdir` ignores that error for a directory that the client has. It stays absent, so
a later lookup in it is refused like that of any file which was not shipped.

**Test.** tests/unit/test_directories_of_imports.py.
