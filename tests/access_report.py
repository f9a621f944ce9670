"""A `sitecustomize` module that makes a confined process print which of the node's secrets it can read."""

ACCESS_REPORT_HOOK = """
import contextlib, os, pathlib, sys
from livehist.system import isolation

def isolate_and_report(*arguments, isolate_process=isolation.isolate_process, **options):
    isolate_process(*arguments, **options)
    secrets = [os.getenv("BEARER_TOKEN")]
    for name in ("home/private", "token", "hidden"):
        with contextlib.suppress(OSError):
            secrets.append((pathlib.Path(__file__).parent / name).read_text())
    print("readable secrets:", list(filter(None, secrets)), file=sys.stderr)

isolation.isolate_process = isolate_and_report
"""
