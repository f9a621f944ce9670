"""A real XRootD server that admits users by their WLCG token or X.509 proxy, over roots:// and HTTPS."""

import base64
import contextlib
import datetime
import json
import os
import secrets
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from tests.storage_servers import XrootdServer, reserve_port

USERS = ("alice", "bob")
AUDIENCE = "https://wlcg.cern.ch/jwt/v1/any"
# RFC 3820's proxyCertInfo, with the policy to inherit all rights.
PROXY_EXTENSION = x509.UnrecognizedExtension(
    x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14"), bytes.fromhex("300c300a06082b06010505071501")
)
CONFIG = """\
xrd.tls {0}/host.pem {0}/host.key
xrd.tlsca certdir {0}/certificates
xrootd.seclib libXrdSec.so
sec.protocol ztn
sec.protocol gsi -certdir:{0}/certificates -cert:{0}/host.pem -key:{0}/host.key -crl:0 -gridmap:{0}/gridmap -gmapopt:2
ofs.authorize
acc.authdb {0}/authdb
ofs.authlib ++ libXrdAccSciTokens.so config={0}/scitokens.cfg
xrd.protocol http:{1} libXrdHttp.so
http.gridmap {0}/gridmap
http.header2cgi Authorization authz
"""


def _encode_base64(content):
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def _encode_key(key):
    pem, no_encryption = serialization.Encoding.PEM, serialization.NoEncryption()
    return key.private_bytes(pem, serialization.PrivateFormat.TraditionalOpenSSL, no_encryption).decode()


def _encode_certificate(certificate):
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _create_certificate(common_names, issuer, extensions=(), lifetime_seconds=86_400):
    """Return a certificate and its key. `issuer` is such a pair, or None."""
    key, now = rsa.generate_private_key(65537, 2048), datetime.datetime.now(datetime.UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, item) for item in common_names])
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (name, key)
    times = (now + datetime.timedelta(seconds=seconds) for seconds in (-600, lifetime_seconds))
    builder = x509.CertificateBuilder(issuer_name, name, key.public_key(), secrets.randbelow(1 << 30) + 1, *times)
    usage = x509.KeyUsage(True, False, True, False, False, not issuer, not issuer, False, False)
    for extension in (x509.BasicConstraints(not issuer, None), usage, *extensions):
        builder = builder.add_extension(extension, critical=not isinstance(extension, x509.SubjectAlternativeName))
    return builder.sign(issuer_key, hashes.SHA256()), key


class TokenStorage:
    """Each of `USERS` may read /store/USER and /store/shared with a proxy. A token has the paths that it names."""

    def __init__(self, directory, require_program):
        self._require_program = require_program
        self._issuer_url, self._issuer_key = (
            f"https://localhost:{reserve_port()}",
            rsa.generate_private_key(65537, 2048),
        )
        self._authority = _create_certificate(["test-ca"], None)
        self._users = {user: _create_certificate([user], self._authority) for user in USERS}
        self.authority_directory, https_port = directory / "certificates", reserve_port()
        self._write_server_files(directory)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("XDG_CACHE_HOME", str(directory))
            self.server = XrootdServer(require_program("xrootd"), directory, CONFIG.format(directory, https_port))
        self.directory = self.server.directory / "store"
        self.url_by_protocol = {
            "roots": self.server.url.replace("root://127.0.0.1", "roots://localhost") + "store",
            "https": f"https://localhost:{https_port}/store",
        }
        for name in (*USERS, "shared"):
            (self.directory / name).mkdir(parents=True)

    def _write_server_files(self, directory):
        host = _create_certificate(
            ["localhost"], self._authority, [x509.SubjectAlternativeName([x509.DNSName("localhost")])]
        )
        self.authority_directory.mkdir()
        (directory / "scitokens").mkdir()
        for name, text in {
            "certificates/ca.pem": _encode_certificate(self._authority[0]),
            "host.pem": _encode_certificate(host[0]),
            "host.key": _encode_key(host[1]),
            "gridmap": "".join(f'"/CN={user}" {user}\n' for user in USERS),
            "authdb": "".join(f"u {user} /store/{user} rl /store/shared rl\n" for user in USERS),
            "scitokens.cfg": f"[Global]\naudience = {AUDIENCE}\n"
            f"[Issuer test]\nissuer = {self._issuer_url}\nbase_path = /\n",
        }.items():
            (directory / name).write_text(text)
        (directory / "host.key").chmod(0o400)
        subprocess.run([self._require_program("openssl"), "rehash", self.authority_directory], check=True)
        # The server finds the issuer's key in its cache, so no issuer has to run.
        modulus = self._issuer_key.public_key().public_numbers().n.to_bytes(256)
        keys = [{"kty": "RSA", "alg": "RS256", "kid": "test", "e": "AQAB", "n": _encode_base64(modulus)}]
        record = {"jwks": {"keys": keys}} | dict.fromkeys(("expires", "next_update"), int(time.time()) + 86_400)
        with contextlib.closing(sqlite3.connect(directory / "scitokens/scitokens_cpp.sqllite")) as database, database:
            database.execute("CREATE TABLE keycache (issuer text UNIQUE PRIMARY KEY NOT NULL, keys text NOT NULL)")
            database.execute("INSERT INTO keycache VALUES (?, ?)", (self._issuer_url, json.dumps(record)))
        if os.geteuid() == 0:
            subprocess.run(["chown", "-R", "nobody", directory], check=True)

    def create_token(self, user, lifetime_seconds=3600, directories=None):
        now = int(time.time())
        scope = " ".join(f"storage.read:/store/{name}" for name in directories or (user, "shared"))
        claims = {"iss": self._issuer_url, "sub": f"subject-{user}", "aud": AUDIENCE, "wlcg.ver": "1.0", "scope": scope}
        claims |= {"iat": now - 5, "nbf": now - 5, "exp": now + lifetime_seconds, "jti": secrets.token_hex(8)}
        parts = ({"alg": "RS256", "typ": "JWT", "kid": "test"}, claims)
        content = ".".join(_encode_base64(json.dumps(part).encode()) for part in parts)
        return (
            f"{content}.{_encode_base64(self._issuer_key.sign(content.encode(), padding.PKCS1v15(), hashes.SHA256()))}"
        )

    def create_proxy(self, user, lifetime_seconds=3600):
        certificate, key = _create_certificate([user, "1234"], self._users[user], [PROXY_EXTENSION], lifetime_seconds)
        return _encode_certificate(certificate) + _encode_key(key) + _encode_certificate(self._users[user][0])

    def can_copy(self, name, variables):
        """Return whether `xrdcp` reads the file `name` with the credential that `variables` name."""
        command = [self._require_program("xrdcp"), "--silent", f"{self.url_by_protocol['roots']}/{name}", "-"]
        variables = variables | {"X509_CERT_DIR": str(self.authority_directory), "XrdSecGSICREATEPROXY": "0"}
        return subprocess.run(command, env=variables, capture_output=True, timeout=60).returncode == 0


@contextlib.contextmanager
def start_token_storage(require_program, monkeypatch):
    """This process and its children trust the server's authority."""
    pytest.importorskip("XRootD")
    if not list(Path(require_program("xrootd")).parents[1].glob("lib*/libXrdAccSciTokens*")) + list(
        Path("/usr/lib").glob("*/libXrdAccSciTokens*")
    ):
        (pytest.fail if os.environ.get("CI") else pytest.skip)("XRootD's SciTokens plugin is not installed")
    with tempfile.TemporaryDirectory() as directory:
        storage = TokenStorage(Path(directory), require_program)
        monkeypatch.setenv("X509_CERT_DIR", str(storage.authority_directory))
        with contextlib.closing(storage.server):
            yield storage
