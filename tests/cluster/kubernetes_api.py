"""A mock of the part of Kubernetes' API that `pool run` uses. It runs each pod's command as a local process."""

import contextlib
import http.server
import json
import subprocess
import threading
import urllib.parse


class _Handler(http.server.BaseHTTPRequestHandler):
    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        namespace, kind, name, part = [*url.path.removeprefix("/api/v1/namespaces/").split("/"), "", ""][:4]
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "{}")
        objects, server = self.server.objects[kind], self.server
        with server.lock:
            if namespace != "physics":
                status, answer = 403, {"message": f"namespace {namespace} is forbidden"}
            elif self.command == "POST":
                status, answer = 409 if body["metadata"]["name"] in objects else 201, body
                objects.setdefault(body["metadata"]["name"], body)
                if kind == "pods":
                    server.start_pod(body)
            elif not name:
                label = tuple(urllib.parse.parse_qs(url.query)["labelSelector"][0].split("="))
                pods = [pod for pod in objects.values() if label in pod["metadata"]["labels"].items()]
                status, answer = 200, {"items": list(map(server.describe_pod, pods))}
            elif name not in objects:
                status, answer = 404, {}
            elif part == "log":
                status, answer = 200, (server.directory / name / "log").read_text()
            else:
                status, answer = 200, server.delete_pod(name) if kind == "pods" else objects.pop(name) and {}
        content = (answer if isinstance(answer, str) else json.dumps(answer)).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "text/plain" if isinstance(answer, str) else "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = do_DELETE = handle_request


class KubernetesApi(http.server.ThreadingHTTPServer):
    """Only the namespace "physics" is permitted."""

    def __init__(self, directory, variables):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.directory, self.variables, self.lock = directory, variables, threading.Lock()
        self.objects, self.processes = {"pods": {}, "secrets": {}}, {}
        self.config_path = directory / "kubeconfig"
        config = {
            "clusters": [{"name": "mock", "cluster": {"server": f"http://127.0.0.1:{self.server_port}"}}],
            "contexts": [{"name": "mock", "context": {"cluster": "mock"}}],
            "current-context": "mock",
        }
        self.config_path.write_text(json.dumps(config))

    def start_pod(self, pod):
        """A directory stands in for each mounted secret."""
        (directory := self.directory / pod["metadata"]["name"]).mkdir()
        container, volumes = pod["spec"]["containers"][0], {item["name"]: item for item in pod["spec"]["volumes"]}
        command = container["command"]
        for mount in container["volumeMounts"]:
            if secret := volumes[mount["name"]].get("secret"):
                for key, text in self.objects["secrets"][secret["secretName"]]["stringData"].items():
                    (directory / key).write_text(text)
                command = [item.replace(mount["mountPath"], str(directory)) for item in command]
        with (directory / "log").open("w") as log:
            self.processes[directory.name] = subprocess.Popen(command, env=self.variables, stdout=log, stderr=log)

    def describe_pod(self, pod):
        exit_code = self.processes[pod["metadata"]["name"]].poll()
        return pod | {"status": {"phase": {None: "Running", 0: "Succeeded"}.get(exit_code, "Failed")}}

    def delete_pod(self, name):
        self.processes[name].terminate()
        return self.objects["pods"].pop(name)


@contextlib.contextmanager
def start_kubernetes_api(pool):
    """The commands of `pool` then use this server."""
    (directory := pool.directory / "kubernetes").mkdir()
    with KubernetesApi(directory, pool.variables) as server:
        pool.variables = pool.variables | {"KUBECONFIG": str(server.config_path)}
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
            for process in server.processes.values():
                process.kill()
                process.wait()
