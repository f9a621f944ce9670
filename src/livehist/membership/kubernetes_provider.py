"""Workers as the pods of a Kubernetes namespace, which get their token from a secret.

Parsl's provider does not fit: it restarts a worker that has left, and never notices a pod that was deleted.
"""

import contextlib
import copy
import logging
import secrets
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any

import msgspec
import urllib3
from kubernetes import client, config
from msgspec import Struct

from livehist.errors import InvalidRequestError, LivehistError
from livehist.membership.providers import DEFAULT_GIB_PER_SLOT, DEFAULT_WALLTIME, JobState, JobTemplate

LABEL = "livehist-pool"
TOKEN_DIRECTORY = "/run/secrets/livehist"
REQUEST_TIMEOUT_SECONDS = 30
LOG_LINE_COUNT = 10
# A container that waits for one of these reasons stays pending until its pod is deleted.
_FATAL_REASONS = ("CreateContainerConfigError", "CreateContainerError", "ImagePullBackOff", "InvalidImageName")

logger = logging.getLogger(__name__)


class _Options(Struct, forbid_unknown_fields=True):
    """`template` is the path of a pod's YAML manifest, whose first container becomes the worker."""

    image: str
    namespace: str = "default"
    memory: str | None = None
    template: str | None = None
    walltime: str = DEFAULT_WALLTIME


def _build_pod(job: JobTemplate, options: _Options) -> dict[str, Any]:
    pod = msgspec.yaml.decode(Path(options.template).read_bytes(), type=dict[str, Any]) if options.template else {}
    pod.setdefault("metadata", {}).setdefault("labels", {})[LABEL] = job.name
    defaults = {"automountServiceAccountToken": False, "activeDeadlineSeconds": job.get_walltime_seconds()}
    spec = pod["spec"] = defaults | pod.get("spec", {}) | {"restartPolicy": "Never"}
    spec.setdefault("volumes", []).append({"name": LABEL, "secret": {"secretName": job.name}})
    container = spec.setdefault("containers", [{"name": "worker"}])[0]
    container |= {"image": options.image, "command": [*job.command, f"{TOKEN_DIRECTORY}/token"], "args": []}
    container.setdefault("volumeMounts", []).append({"name": LABEL, "mountPath": TOKEN_DIRECTORY, "readOnly": True})
    amounts = {"cpu": str(job.slot_count), "memory": options.memory or f"{DEFAULT_GIB_PER_SLOT * job.slot_count}Gi"}
    container.setdefault("resources", {"requests": amounts, "limits": amounts})
    return pod | {"apiVersion": "v1", "kind": "Pod"}


@contextlib.contextmanager
def _translate_errors(action: str, tolerated_status: int | None = None) -> Iterator[None]:
    try:
        yield
    except client.ApiException as error:
        if error.status != tolerated_status:
            raise LivehistError(f"cannot {action}: HTTP status {error.status}: {error.body or error.reason}") from error
    except urllib3.exceptions.HTTPError as error:
        raise LivehistError(f"cannot {action}: {error}") from error


@contextlib.contextmanager
def _log_errors(action: str, tolerated_status: int | None = None) -> Iterator[None]:
    try:
        with _translate_errors(action, tolerated_status):
            yield
    except LivehistError as error:
        logger.warning("%s", error)


class KubernetesProvider:
    """Implements `Provider`, with the credentials of `kubectl`, or else those of the pod that runs it."""

    def __init__(self, template: JobTemplate) -> None:
        try:
            options = msgspec.convert(template.options, _Options)
            self._pod = _build_pod(template, options)
            config.load_config()
        except (msgspec.DecodeError, OSError, config.ConfigException, AttributeError, LookupError, TypeError) as error:
            raise InvalidRequestError(f"invalid options or configuration for Kubernetes: {error}") from error
        self._template = template
        self._api: Any = client.CoreV1Api()
        self._arguments = {"namespace": options.namespace, "_request_timeout": REQUEST_TIMEOUT_SECONDS}

    def adopt_jobs(self) -> list[str]:
        """Also store the token. The name of an existing secret shows that it has the same one."""
        secret = {
            "metadata": {"name": self._template.name},
            "stringData": {"token": self._template.token_path.read_text()},
        }
        with _translate_errors("create the secret for the join token", HTTPStatus.CONFLICT):
            self._api.create_namespaced_secret(body=secret, **self._arguments)
        with _translate_errors("list the pods"):
            return [name for name, pod in self._list_pods().items() if not pod.metadata.deletion_timestamp]

    def submit_job(self) -> str:
        pod = copy.deepcopy(self._pod)
        name = pod["metadata"]["name"] = f"{self._template.name}-{secrets.token_hex(4)}"
        with _translate_errors("create a pod"):
            self._api.create_namespaced_pod(body=pod, **self._arguments)
        return name

    def cancel_jobs(self, job_ids: list[str]) -> list[str]:
        deleted_names = []
        for name in job_ids:
            with _log_errors(f"delete pod {name}"):
                with _translate_errors(f"delete pod {name}", HTTPStatus.NOT_FOUND):
                    self._api.delete_namespaced_pod(name, **self._arguments)
                deleted_names.append(name)
        return deleted_names

    def take_states(self, job_ids: list[str]) -> dict[str, JobState]:
        states: dict[str, JobState] = {}
        with _log_errors("list the pods"):
            pods = self._list_pods()
            states = {name: self._describe_pod(pods.get(name)) for name in job_ids}
        self.cancel_jobs([name for name, state in states.items() if state.outcome])
        return states

    def close(self) -> None:
        with _log_errors("delete the secret", HTTPStatus.NOT_FOUND):
            self._api.delete_namespaced_secret(self._template.name, **self._arguments)

    def _list_pods(self) -> dict[str, Any]:
        pods = self._api.list_namespaced_pod(label_selector=f"{LABEL}={self._template.name}", **self._arguments)
        return {pod.metadata.name: pod for pod in pods.items}

    def _describe_pod(self, pod: Any) -> JobState:
        if pod is None or pod.metadata.deletion_timestamp:
            return JobState(False, "deleted")
        for waiting in (item.state.waiting for item in pod.status.container_statuses or () if item.state):
            if waiting and waiting.reason in _FATAL_REASONS:
                return JobState(False, waiting.reason, waiting.message or "")
        if pod.status.phase not in ("Succeeded", "Failed"):
            return JobState(pod.status.phase == "Running")
        log = pod.status.message or ""  # As for an eviction.
        with contextlib.suppress(client.ApiException):
            options = {"container": pod.spec.containers[0].name, "tail_lines": LOG_LINE_COUNT, **self._arguments}
            log = log or self._api.read_namespaced_pod_log(pod.metadata.name, **options)
        return JobState(False, pod.status.phase.lower(), log or "")
