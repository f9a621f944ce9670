"""Keys, certificates and revocation lists, for the cluster's authorities and for that of the pools."""

import datetime
from collections.abc import Collection, Iterable
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, load_pem_private_key
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

MAX_COMMON_NAME_LENGTH = 64
_AUTHORITY_LIFETIME = datetime.timedelta(days=20 * 365)
_CLOCK_TOLERANCE = datetime.timedelta(days=2)
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


class Signer:
    """The authority whose key and certificate are in `pem`."""

    def __init__(self, pem: bytes) -> None:
        self._key = cast(ec.EllipticCurvePrivateKey, load_pem_private_key(pem, None))
        self._certificate = x509.load_pem_x509_certificate(pem)

    def encode_certificate(self) -> bytes:
        return self._certificate.public_bytes(Encoding.PEM)

    def encode_revocation_list(self, serial_numbers: Collection[int]) -> bytes:
        start, end = self._certificate.not_valid_before_utc, self._certificate.not_valid_after_utc
        builder = x509.CertificateRevocationListBuilder().issuer_name(self._certificate.subject)
        for serial_number in sorted(serial_numbers):
            entry = x509.RevokedCertificateBuilder().serial_number(serial_number).revocation_date(start)
            builder = builder.add_revoked_certificate(entry.build())
        updated_at = start + datetime.timedelta(seconds=len(serial_numbers))  # Of two lists, OpenSSL uses the later.
        return (
            builder.last_update(updated_at).next_update(end).sign(self._key, hashes.SHA256()).public_bytes(Encoding.PEM)
        )

    def sign_certificate(
        self,
        subject: x509.Name,
        key: ec.EllipticCurvePublicKey,
        hosts: Iterable[x509.GeneralName],
        lifetime: datetime.timedelta,
    ) -> x509.Certificate:
        """Return a certificate that is valid for `hosts` as a server, and as a client."""
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        return (
            _start_certificate(subject, key, lifetime)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(hosts), critical=False)
            .sign(self._key, hashes.SHA256())
        )


def create_authority(subject: x509.Name) -> bytes:
    """Return the `pem` of a new `Signer`."""
    key = generate_key()
    certificate = (
        _start_certificate(subject, key.public_key(), _AUTHORITY_LIFETIME)
        .issuer_name(subject)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .sign(key, hashes.SHA256())
    )
    return encode_key(key) + certificate.public_bytes(Encoding.PEM)


def build_subject(name: str, unit: str | None = None) -> x509.Name:
    units = [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit)] if unit else []
    return x509.Name([*units, x509.NameAttribute(NameOID.COMMON_NAME, name[:MAX_COMMON_NAME_LENGTH])])


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, lifetime: datetime.timedelta
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_TOLERANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )
