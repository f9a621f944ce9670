"""A private certificate authority and the node certificates that it signs."""

import datetime
import ipaddress
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from livehist.system.durable_files import write_private_file
from livehist.transport.certificate_builder import Signer, build_subject, create_authority, encode_key, generate_key
from livehist.transport.credentials import TlsFiles

_NODE_LIFETIME = datetime.timedelta(days=5 * 365)


class CertificateAuthority:
    """The authority whose key and certificate are in the PEM file `path`, which is created if it is absent.

    Beside it, one directory lists the serial numbers issued to each name, and one file the revoked ones.
    """

    def __init__(self, path: Path) -> None:
        if not path.exists():
            write_private_file(path, create_authority(build_subject(f"livehist {path.stem} authority")))
        self._signer = Signer(path.read_bytes())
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
        serial_numbers = _read_serial_numbers(self._revoked_path)
        revocation_list = self._signer.encode_revocation_list(serial_numbers) if serial_numbers else b""
        write_private_file(path, self._signer.encode_certificate() + revocation_list)
        path.chmod(0o644)

    def issue_certificate(self, name: str, hosts: Iterable[str], directory: Path, files: TlsFiles) -> None:
        """Write `files` under `directory`, with a new key that is valid for `hosts` as a server and as a client."""
        key, host_names = generate_key(), map(_build_host_name, dict.fromkeys(hosts))
        certificate = self._signer.sign_certificate(build_subject(name), key.public_key(), host_names, _NODE_LIFETIME)
        self.write_certificate(directory / files.ca_file)
        self._record_certificate(name, directory / files.certificate_file)  # Release 0.1.0 kept no list.
        _add_serial_numbers(self._issued_directory / name, {certificate.serial_number})
        write_private_file(directory / files.certificate_file, certificate.public_bytes(Encoding.PEM))
        write_private_file(directory / files.key_file, encode_key(key))

    def _record_certificate(self, name: str, path: Path) -> None:
        if path.exists():
            serial_number = x509.load_pem_x509_certificate(path.read_bytes()).serial_number
            _add_serial_numbers(self._issued_directory / name, {serial_number})


def _read_serial_numbers(path: Path) -> set[int]:
    return set(map(int, path.read_text().split())) if path.exists() else set()


def _add_serial_numbers(path: Path, serial_numbers: set[int]) -> None:
    if not serial_numbers <= (stored_numbers := _read_serial_numbers(path)):
        write_private_file(path, b"".join(b"%d\n" % number for number in sorted(stored_numbers | serial_numbers)))


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
