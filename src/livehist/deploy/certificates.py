"""A private certificate authority and the node certificates that it signs."""

import datetime
import ipaddress
from collections.abc import Iterable
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, load_pem_private_key
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from livehist.system.durable_files import write_private_file
from livehist.transport.credentials import TlsFiles

_AUTHORITY_LIFETIME = datetime.timedelta(days=20 * 365)
_NODE_LIFETIME = datetime.timedelta(days=5 * 365)
_CLOCK_TOLERANCE = datetime.timedelta(days=2)
_MAX_COMMON_NAME_LENGTH = 64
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


class CertificateAuthority:
    """The authority whose key and certificate are in the PEM file `path`, which is created if it is absent."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            write_private_file(path, _create_authority(f"livehist {path.stem} authority"))
        self._key = cast(ec.EllipticCurvePrivateKey, load_pem_private_key(path.read_bytes(), None))
        self._certificate = x509.load_pem_x509_certificate(path.read_bytes())

    def write_certificate(self, path: Path) -> None:
        write_private_file(path, self._certificate.public_bytes(Encoding.PEM))
        path.chmod(0o644)

    def issue_certificate(self, name: str, hosts: Iterable[str], directory: Path, files: TlsFiles) -> None:
        """Write `files` under `directory`, with a new key that is valid for `hosts` as a server and as a client."""
        key = ec.generate_private_key(ec.SECP256R1())
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _start_certificate(name, key, _NODE_LIFETIME)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(map(_build_host_name, dict.fromkeys(hosts))), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        self.write_certificate(directory / files.ca_file)
        write_private_file(directory / files.certificate_file, certificate.public_bytes(Encoding.PEM))
        write_private_file(directory / files.key_file, _encode_key(key))


def _create_authority(name: str) -> bytes:
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = (
        _start_certificate(name, key, _AUTHORITY_LIFETIME)
        .issuer_name(_build_subject(name))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .sign(key, hashes.SHA256())
    )
    return _encode_key(key) + certificate.public_bytes(Encoding.PEM)


def _start_certificate(
    name: str, key: ec.EllipticCurvePrivateKey, lifetime: datetime.timedelta
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(_build_subject(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_TOLERANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _build_subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name[:_MAX_COMMON_NAME_LENGTH])])


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
