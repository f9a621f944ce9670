"""The cluster ID of metadata that an earlier release has written without one."""

import hashlib

UPGRADED_ID_PREFIX = "upgraded"  # One release stored it alone. A site accepts an ID that extends its own.
_TOKEN_HASH_ITERATIONS = 100_000  # Every node sees the ID, and an operator may have chosen a short token.


def migrate_cluster_id(cluster_id: str, admin_token: str) -> str:
    """Each backup of such metadata must get the same ID, so it follows from `admin_token`."""
    if cluster_id != UPGRADED_ID_PREFIX:
        return cluster_id
    digest = hashlib.pbkdf2_hmac("sha256", admin_token.encode(), b"cluster ID", _TOKEN_HASH_ITERATIONS, 8)
    return f"{cluster_id}-{digest.hex()}"
