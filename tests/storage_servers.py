"""An HTTPS server and an XRootD server that export a directory to loopback clients only."""

import atexit
import contextlib
import http.server
import os
import re
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.parse
import zlib
from pathlib import Path

import pytest


class _RangeHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.server.authorizations.append(self.headers["Authorization"])
        fault = self.server.faults.pop(0) if self.server.faults else None
        path = self.server.directory / urllib.parse.unquote(self.path[1:].partition("?")[0])
        self.server.paths.append(self.path)
        if fault is None and (location := self.server.redirect_path(self.path)):
            self.send_content(307, {"Location": location}, b"")
        elif fault == "hang":
            self.server.stopped.wait()
            self.close_connection = True
        elif fault == "redirect":
            self.send_content(307, {"Location": self.path}, b"")
        elif isinstance(fault, int) or not path.is_file():
            self.send_content(fault or 404, {}, b"")
        else:
            self.send_range(path, is_truncated=fault == "truncate")

    def do_HEAD(self):
        content = (self.server.directory / urllib.parse.unquote(self.path[1:])).read_bytes()
        self.send_content(
            200, {"Digest": f"ADLER32={zlib.adler32(content):08X}"} if self.server.sends_digest else {}, b""
        )

    def send_range(self, path, is_truncated):
        ranges = [(int(first), int(last)) for first, last in re.findall(r"(\d+)-(\d+)", self.headers["Range"])]
        content, (first, last) = path.read_bytes(), ranges[0]
        headers, body = {"Content-Range": f"bytes {first}-{last}/{len(content)}"}, content[first : last + 1]
        if len(ranges) > 1 and self.server.edit_ranges is not None:
            headers = {"Content-Type": "multipart/byteranges; boundary=END"}
            part = b"\r\n--END\r\nContent-Range: bytes %d-%d/%d\r\nContent-Type: text/plain\r\n\r\n%b"
            ranges = self.server.edit_ranges(ranges)
            body = b"".join(part % (*item, len(content), content[item[0] : item[1] + 1]) for item in ranges)
            body += b"\r\n--END--\r\n"
        if self.server.sends_modification_time:
            headers["Last-Modified"] = self.date_time_string(path.stat().st_mtime)
        self.server.response_sizes.append(len(body))
        self.send_content(*self.server.edit_response(206, headers, body), is_truncated)

    def send_content(self, status, headers, content, is_truncated=False):
        self.send_response_only(status)
        for name, value in {**headers, "Content-Length": len(content)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content[:-1] if is_truncated else content)
        self.close_connection = is_truncated


class HttpsServer(http.server.ThreadingHTTPServer):
    """Each item of `faults` affects one request: a status code, "hang", "redirect" or "truncate"."""

    request_queue_size = 64

    def __init__(self, directory, certificate_path, key_path):
        super().__init__(("127.0.0.1", 0), _RangeHandler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_path, key_path)
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"https://127.0.0.1:{self.server_port}"
        self.directory = directory
        self.faults = []
        self.authorizations, self.paths = [], []
        self.edit_ranges = list  # With None, it answers a request for several ranges with the first.
        self.redirect_path = lambda path: None
        self.edit_response = lambda status, headers, body: (status, headers, body)
        self.response_sizes = []
        self.sends_modification_time = self.sends_digest = True
        self.stopped = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def close(self):
        self.stopped.set()
        self.shutdown()
        self.server_close()


def reserve_port():
    """Linux assigns a bound port to no other socket, yet lets a server with SO_REUSEADDR listen on it."""
    reservation = socket.socket()
    atexit.register(reservation.close)
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("", 0))  # xrootd binds every interface.
    return reservation.getsockname()[1]


class XrootdServer:
    """Exports `base_directory`/data. xrootd refuses to run as root, so the user "nobody" must be able to reach it."""

    def __init__(self, program, base_directory, cluster_config=""):
        self.directory = base_directory / "data"
        self.directory.mkdir()
        base_directory.chmod(0o777)
        self._port = reserve_port()
        self.url = f"root://127.0.0.1:{self._port}//"
        config_path = base_directory / "xrootd.cfg"
        config_path.write_text(
            f"all.export / r/o\noss.localroot {self.directory}\nall.adminpath {base_directory}\n"
            f"all.pidpath {base_directory}\nxrd.allow host localhost\nxrd.allow host 127.0.0.1\n{cluster_config}"
        )
        self._program = program
        self._options = ["-I", "v4", "-c", config_path, *(["-R", "nobody"] if os.geteuid() == 0 else [])]
        self.start()

    def start_daemon(self, program, port, log_name, attempt_count=3):
        """About one start in 700 of XRootD 5.5 ends with SIGSEGV before the first log line, and is repeated."""
        log_path = self.directory.parent / log_name
        log_path.unlink(missing_ok=True)
        command = [program, *self._options, "-p", str(port), "-l", log_path]
        # xrootd resolves the address of each interface before it listens, and each lost DNS query delays it by 5 s.
        process = subprocess.Popen(command, cwd=self.directory.parent, env=os.environ | {"RES_OPTIONS": "attempts:0"})
        while process.poll() is None and not (log_path.exists() and log_path.stat().st_size):
            time.sleep(0.01)
        if process.returncode == -signal.SIGSEGV and attempt_count > 1:
            return self.start_daemon(program, port, log_name, attempt_count - 1)
        return process

    def start(self):
        self.process = self.start_daemon(self._program, self._port, "log")
        deadline = time.monotonic() + 30
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", self._port)):
                return
            time.sleep(0.05)
        self.close()
        log = (self.directory.parent / "log").read_text()
        raise RuntimeError(f"xrootd did not start; its exit code is {self.process.returncode}:\n{log}")

    def close(self):
        self.process.kill()
        self.process.wait()


def start_https_server(base_directory, monkeypatch, require_program):
    """Return a context manager for a server whose certificate this process and its children trust."""
    certificate_path, key_path = base_directory / "server.crt", base_directory / "server.key"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    command = [require_program("openssl"), *options.split(), "-out", certificate_path, "-keyout", key_path]
    subprocess.run(command, check=True, capture_output=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
    (base_directory / "data").mkdir()
    return contextlib.closing(HttpsServer(base_directory / "data", certificate_path, key_path))


@contextlib.contextmanager
def start_xrootd_server(require_program, cluster_config=""):
    pytest.importorskip("XRootD")
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(XrootdServer(require_program("xrootd"), Path(directory), cluster_config)) as server,
    ):
        yield server


@contextlib.contextmanager
def share_xrootd_key(key_path, monkeypatch, require_program):
    """Give clients a key at `key_path`, and yield the configuration of a server that demands it."""
    with tempfile.TemporaryDirectory() as server_directory:
        server_key_path = Path(server_directory, "keytab")
        subprocess.run([require_program("xrdsssadmin"), "add", server_key_path], input=b"y\n", check=True)
        key_path.touch(0o600)
        key_path.write_bytes(server_key_path.read_bytes())
        if os.geteuid() == 0:
            subprocess.run(["chown", "-R", "nobody", server_directory], check=True)
        monkeypatch.setenv("XrdSecSSSKT", str(key_path))
        yield f"xrootd.seclib libXrdSec.so\nsec.protocol sss -s {server_key_path}\n"


@contextlib.contextmanager
def start_xrootd_cluster(require_program):
    """Yield a redirector and its two data servers."""
    manager_port = reserve_port()
    config = f"all.manager 127.0.0.1:{manager_port}\ncms.delay startup 1 lookup 1 qdl 2 servers 2\ncms.space 1m 2m\n"
    with contextlib.ExitStack() as stack:
        servers = []
        for role, port in [("manager", manager_port), ("server", reserve_port()), ("server", reserve_port())]:
            servers.append(stack.enter_context(start_xrootd_server(require_program, f"all.role {role}\n{config}")))
            daemon = stack.enter_context(servers[-1].start_daemon(require_program("cmsd"), port, "cmsd.log"))
            stack.callback(daemon.kill)
        yield servers
