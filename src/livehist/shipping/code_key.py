"""The hash of everything in a bundle that can change a result. See journal/result-reuse.md."""

import hashlib
import posix
from collections.abc import Mapping
from stat import S_ISREG

from msgspec.structs import replace

from livehist.model.codec import decode, encode
from livehist.model.queries import Code
from livehist.shipping.query_environment import MAX_TEXT_BYTES, QueryEnvironment

MAX_SEARCHED_BYTES = 1 << 20  # Beyond either limit, the code counts as mentioning everything.
MAX_SEARCHED_NAME_COUNT = 500
_VARIABLE_WORDS = b"environ getenv expandvars".split()
_FILE_WORDS = (
    b"listdir scandir iterdir glob walk exists isfile is_file isdir is_dir NotFoundError OSError IOError".split()
)


def read_stamp(path: str | bytes) -> bytes:
    """Return no bytes unless `path` is a regular file."""
    try:
        status = posix.stat(path)  # An executor patches `os.stat`.
    except (OSError, ValueError):
        return b""
    return b"%d %d %d" % (status.st_size, status.st_mtime_ns, status.st_ctime_ns) if S_ISREG(status.st_mode) else b""


def compute_code_key(code: Code, artifacts: Mapping[str, bytes]) -> bytes:
    """A bundle lists the client's unshipped files and variables, so that executors can refuse to look for them.

    Only those count that the code names, or all if it may list or test for some. So do the files at the absolute paths
    that it names, which compiled code may read on a shared file system.
    """
    assert code.environment_digest is not None
    environment = decode(artifacts[code.environment_digest], QueryEnvironment)
    texts = [artifacts[code.function_digest], *environment.variables.values()]
    texts += (
        artifacts[key] for path, key in code.files if path.endswith(".py") or len(artifacts[key]) <= MAX_TEXT_BYTES
    )
    texts += map(artifacts.__getitem__, code.pickle_digests)
    stamps = [read_stamp(path) for path in environment.client_paths if not path.endswith(b".py")]
    if sum(map(len, texts)) <= MAX_SEARCHED_BYTES:
        environment = _remove_unused_names(environment, b"\0".join(texts).replace(b"global", b""))
    return hashlib.sha256(encode((replace(code, environment_digest=None), environment, stamps))).digest()


def _remove_unused_names(environment: QueryEnvironment, text: bytes) -> QueryEnvironment:
    if not any(word in text for word in _VARIABLE_WORDS):
        environment = replace(environment, withheld_names=[])
    paths = [(prefix, name) for prefix, names in environment.withheld_paths.items() for name in names]
    if len(paths) <= MAX_SEARCHED_NAME_COUNT and not any(word in text for word in _FILE_WORDS):
        named = {prefix + name: [name] for prefix, name in paths if name.rstrip(b"/").replace(b"global", b"") in text}
        environment = replace(environment, withheld_paths=named)
    return environment
