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
    """The authority whose key and certificate are in the PEM file `path`, which is created if it is absent.

    Beside it, one directory lists the serial numbers issued to each name, and one file the revoked ones.
    """

    def __init__(self, path: Path) -> None:
        if not path.exists():
            write_private_file(path, _create_authority(f"livehist {path.stem} authority"))
        self._key = cast(ec.EllipticCurvePrivateKey, load_pem_private_key(path.read_bytes(), None))
        self._certificate = x509.load_pem_x509_certificate(path.read_bytes())
        self._issued_directory, self._revoked_path = path.with_suffix(".issued"), path.with_suffix(".revoked")

    def list_names(self) -> set[str]:
        """Return every name that has had a certificate since release 0.1.0, which kept no list."""
        return {path.name for path in self._issued_directory.glob("[!.]*")}

    def revoke_certificates(self, name: str, certificate_path: Path) -> None:
        """Revoke the certificate at `certificate_path`, and every earlier one of `name`."""
        self._record_certificate(name, certificate_path)
        _add_serial_numbers(self._revoked_path, _read_serial_numbers(self._issued_directory / name))

    def write_certificate(self, path: Path) -> None:
        """Write the authority's certificate, followed by its revocation list if it has revoked anything."""
        write_private_file(path, self._certificate.public_bytes(Encoding.PEM) + self._encode_revocation_list())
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
        self._record_certificate(name, directory / files.certificate_file)  # Release 0.1.0 kept no list.
        _add_serial_numbers(self._issued_directory / name, {certificate.serial_number})
        write_private_file(directory / files.certificate_file, certificate.public_bytes(Encoding.PEM))
        write_private_file(directory / files.key_file, _encode_key(key))

    def _record_certificate(self, name: str, path: Path) -> None:
        if path.exists():
            serial_number = x509.load_pem_x509_certificate(path.read_bytes()).serial_number
            _add_serial_numbers(self._issued_directory / name, {serial_number})

    def _encode_revocation_list(self) -> bytes:
        if not (serial_numbers := _read_serial_numbers(self._revoked_path)):
            return b""
        start, end = self._certificate.not_valid_before_utc, self._certificate.not_valid_after_utc
        builder = x509.CertificateRevocationListBuilder().issuer_name(self._certificate.subject)
        for serial_number in sorted(serial_numbers):
            entry = x509.RevokedCertificateBuilder().serial_number(serial_number).revocation_date(start)
            builder = builder.add_revoked_certificate(entry.build())
        return builder.last_update(start).next_update(end).sign(self._key, hashes.SHA256()).public_bytes(Encoding.PEM)


def _read_serial_numbers(path: Path) -> set[int]:
    return set(map(int, path.read_text().split())) if path.exists() else set()


def _add_serial_numbers(path: Path, serial_numbers: set[int]) -> None:
    if not serial_numbers <= (stored_numbers := _read_serial_numbers(path)):
        write_private_file(path, b"".join(b"%d\n" % number for number in sorted(stored_numbers | serial_numbers)))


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
