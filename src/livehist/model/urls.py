"""The syntax of storage URLs. Their user information and their parameters can hold credentials."""

import glob
import re

HTTP_SCHEMES = ("http", "https", "dav", "davs")
XROOTD_SCHEMES = ("root", "roots", "xroot", "xroots")

_HTTP_PREFIXES, _XROOTD_PREFIXES = (tuple(f"{name}://" for name in item) for item in (HTTP_SCHEMES, XROOTD_SCHEMES))
_USER_INFORMATION = re.compile(r"(?<=://)[^/]*@")
# In a root:// URL, "?" is also a wildcard. Parameters have the form key=value.
_XROOTD_PARAMETERS = re.compile(r"\?[\w.&-]+=.*", re.DOTALL)
_PARAMETERS = re.compile(r"\?.*", re.DOTALL)


def is_http_url(location: str) -> bool:
    return location.startswith(_HTTP_PREFIXES)


def is_xrootd_url(location: str) -> bool:
    return location.startswith(_XROOTD_PREFIXES)


def split_parameters(location: str) -> tuple[str, str]:
    """Return a URL without its parameters, and the parameters with their "?". A path has none."""
    match = (_XROOTD_PARAMETERS if is_xrootd_url(location) else _PARAMETERS).search(location)
    return (location[: match.start()], match[0]) if match and "://" in location else (location, "")


def has_wildcards(url: str) -> bool:
    """Only the path counts: the host may be an IPv6 address in brackets."""
    path = "".join(split_parameters(url)[0].split("/", 3)[3:])
    return "*" in path if is_http_url(url) else glob.has_magic(path)


def strip_credentials(location: str) -> str:
    """Return the form of `location` for names, messages and logs. Any parameter may be a secret, so none is kept."""
    return _USER_INFORMATION.sub("", split_parameters(location)[0]) if "://" in location else location


def redact_message(message: str, url: str) -> str:
    """Remove from a library's or server's `message` the credentials of `url`, and of any URL it was redirected to."""
    return _USER_INFORMATION.sub("", re.sub(r"\?\S+", "", message.replace(split_parameters(url)[1], "")))
