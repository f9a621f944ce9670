"""Creates wheels, and serves a directory of them as an authenticated package index."""

import base64
import contextlib
import hashlib
import http.server
import importlib.metadata
import threading
import zipfile

PASSWORD = "index-password"
PATH_TOKEN = "path-token"


def write_wheel(directory, name, version, files=None, requires=()):
    """By default, the wheel has the module `name` with the attribute VERSION."""
    metadata_directory = f"{name}-{version}.dist-info"
    metadata = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
    contents = {f"{name}/__init__.py": f"VERSION = {version!r}\n", **(files or {})}
    contents[f"{metadata_directory}/METADATA"] = "\n".join(metadata + [f"Requires-Dist: {item}" for item in requires])
    contents[f"{metadata_directory}/WHEEL"] = "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    record_path = f"{metadata_directory}/RECORD"
    contents[record_path] = "".join(f"{path},,\n" for path in [*contents, record_path])
    with zipfile.ZipFile(wheel_path := directory / f"{name}-{version}-py3-none-any.whl", "w") as archive:
        for path, content in contents.items():
            archive.writestr(path, content)
    return wheel_path


def write_post_release(directory, name):
    """Repackage the installed pure-Python package `name` under another version, and return that version."""
    version = f"{importlib.metadata.version(name)}.post1"
    paths = [path for path in importlib.metadata.files(name) if path.parts[0] == name and path.suffix != ".pyc"]
    write_wheel(directory, name, version, {str(path): path.read_binary() for path in paths})
    return version


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        index, name = self.server, self.path.rstrip("/").rpartition("/")[2]
        if self.headers["Authorization"] != f"Basic {base64.b64encode(f'site:{PASSWORD}'.encode()).decode()}":
            return self.send_error(401)
        if name.endswith(".whl"):
            index.downloaded_names.append(name)
            index.downloads_allowed.wait()
            if name in index.forbidden_names:
                return self.send_error(403)
            content = (index.directory / name).read_bytes()
        elif paths := list(index.directory.glob(f"{name}-*.whl")):
            links = [f"{path.name}#sha256={hashlib.sha256(path.read_bytes()).hexdigest()}" for path in paths]
            content = "".join(f'<a href="{link}">{link}</a>' for link in links).encode()
        else:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_HEAD(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_index(directory):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as index:
        index.url = f"http://site:{PASSWORD}@127.0.0.1:{index.server_port}/{PATH_TOKEN}/simple"
        index.directory, index.downloaded_names, index.forbidden_names = directory, [], set()
        index.downloads_allowed = threading.Event()
        index.downloads_allowed.set()
        threading.Thread(target=index.serve_forever, daemon=True).start()
        try:
            yield index
        finally:
            index.downloads_allowed.set()
            index.shutdown()
