"""The authority that certifies pool workers. The leader holds its key, and no master trusts its certificates."""

import datetime
import hashlib
import re
import secrets

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, load_der_public_key

from livehist.errors import InvalidRequestError
from livehist.transport.certificate_builder import Signer, build_subject, create_authority
from livehist.transport.pool_workers import POOL_AUTHORITY_NAME, WorkerIdentity, build_worker_hostname

# A worker's name has these three parts, and must fit in a certificate's common name.
MAX_POOL_NAME_LENGTH = 24
MAX_LABEL_LENGTH = 24
_KEY_DIGEST_LENGTH = 14


def create_pool_authority() -> bytes:
    """The subject is unique, since a node keeps every authority that it has trusted until it restarts."""
    return create_authority(build_subject(POOL_AUTHORITY_NAME, secrets.token_hex(8)))


def build_worker_name(pool_name: str, label: str, public_key: bytes) -> str:
    """The name depends on the key, so no record is needed to keep one worker from taking another's name."""
    label = re.sub(r"[^A-Za-z0-9_.-]", "_", label[:MAX_LABEL_LENGTH])
    return f"{pool_name}-{label}-{hashlib.sha256(public_key).hexdigest()[:_KEY_DIGEST_LENGTH]}"


class PoolAuthority:
    def __init__(self, pem: bytes) -> None:
        self._signer = Signer(pem)
        # A node whose own authority has a revocation list demands one of every authority.
        self.trust_pem = (self._signer.encode_certificate() + self._signer.encode_revocation_list(())).decode()

    def certify_worker(self, worker: WorkerIdentity, public_key: bytes, lifetime_seconds: float) -> str:
        try:
            key = load_der_public_key(public_key)
        except (ValueError, UnsupportedAlgorithm) as error:
            raise InvalidRequestError(f"public_key is not a key in DER: {error}") from error
        if not isinstance(key, ec.EllipticCurvePublicKey):
            raise InvalidRequestError("public_key must be an elliptic-curve key")
        subject, hosts = build_subject(worker.name, worker.pool_id), [x509.DNSName(build_worker_hostname(worker.name))]
        certificate = self._signer.sign_certificate(subject, key, hosts, datetime.timedelta(seconds=lifetime_seconds))
        return certificate.public_bytes(Encoding.PEM).decode()
