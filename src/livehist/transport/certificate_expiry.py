"""Warnings about certificates that are about to expire."""

import asyncio
import datetime
import functools
import logging
from collections.abc import Iterable
from pathlib import Path

logger = logging.getLogger(__name__)

WARNING_PERIOD = datetime.timedelta(days=60)
_CHECK_INTERVAL_SECONDS = 6 * 3600


def warn_if_expiring(description: str, expiry_time: datetime.datetime) -> None:
    if expiry_time - datetime.datetime.now(datetime.UTC) < WARNING_PERIOD:
        _log_expiry(description, expiry_time, datetime.date.today())


@functools.lru_cache(maxsize=64)
def _log_expiry(description: str, expiry_time: datetime.datetime, _today: datetime.date) -> None:
    """The cache limits the warning to one per day."""
    logger.warning(
        "%s expires at %s, after which connections fail; the administrator must renew it (docs/operator/deployment.md)",
        description,
        f"{expiry_time:%Y-%m-%d %H:%M} UTC",
    )


def read_expiry_times(paths: Iterable[str]) -> dict[str, datetime.datetime]:
    """Return the expiry time of the first certificate in each PEM file of `paths`."""
    from cryptography import x509  # Clients start faster without it.

    return {path: x509.load_pem_x509_certificate(Path(path).read_bytes()).not_valid_after_utc for path in paths}


async def monitor_certificates(expiry_time_by_path: dict[str, datetime.datetime]) -> None:
    while True:
        for path, expiry_time in expiry_time_by_path.items():
            warn_if_expiring(f"the certificate {path}", expiry_time)
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
