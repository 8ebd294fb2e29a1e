"""Renders the Helm chart, runs its pods as processes, and restarts them as an update would."""

import base64
import json
import os
import random
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
import yaml

from pods import Manifest, Pod
from rigs.launch import DIRECT, PATIENCE_S

HERE = Path(__file__).parent
CHART = HERE.parents[1] / "deploy/helm"
HALYARD = os.environ["HALYARD"]
VALUES = ["--values", HERE / "values.yaml"]
WORKERS = 2


def helm(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = ["helm", *arguments, "--kube-version", "1.35.0"]
    return subprocess.run(command, check=False, capture_output=True, text=True)


def render(*arguments: str | Path) -> list[Manifest]:
    rendered = helm("template", "chat", CHART, *arguments)
    assert rendered.returncode == 0, rendered.stderr
    return list(filter(None, yaml.safe_load_all(rendered.stdout)))


def test_the_chart_passes_helms_lint() -> None:
    linted = helm("lint", "--strict", CHART, *VALUES)
    assert linted.returncode == 0, linted.stdout + linted.stderr


def test_the_guides_values_render(tmp_path: Path) -> None:
    guide = (HERE.parents[1] / "docs/kubernetes.md").read_text()
    (values := tmp_path / "values.yaml").write_text(guide.split("```yaml\n")[1].split("```")[0])
    assert [it["kind"] for it in render("--values", values)].count("StatefulSet") == 4


@pytest.mark.parametrize(
    "setting", ["serverName=", "trustedProxies=null", "store.replicas=2", "stores.replicas=4"]
)
def test_a_wrong_value_is_named(setting: str) -> None:
    rendered = helm("template", CHART, *VALUES, "--set", setting)
    assert rendered.returncode != 0
    assert setting.split("=")[0].split(".")[0] in rendered.stderr


def test_each_role_is_spread_over_zones_and_loses_one_pod_at_a_time() -> None:
    manifests = render(*VALUES)
    budgets = [it["spec"] for it in manifests if it["kind"] == "PodDisruptionBudget"]
    for spec in (it["spec"] for it in manifests if it["kind"] in ("StatefulSet", "Deployment")):
        assert {"maxUnavailable": 1, "selector": spec["selector"]} in budgets
        zones = spec["template"]["spec"]["topologySpreadConstraints"][0]
        assert zones["topologyKey"] == "topology.kubernetes.io/zone"
        assert zones["labelSelector"] == spec["selector"]


class Client:
    def __init__(self, address: str) -> None:
        self.url, self.headers = f"http://{address}:8000/_matrix/client/v3", {}
        self.cuts = 0
        login = {"username": "ann", "password": "long enough", "auth": {"type": "m.login.dummy"}}
        token = self.call("POST", "/register", login)["access_token"]
        self.headers = {"Authorization": f"Bearer {token}"}

    def call(self, method: str, path: str, body: Any = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, self.headers, method=method)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                return json.load(DIRECT.open(request, timeout=PATIENCE_S))
            except urllib.error.HTTPError as refusal:
                if refusal.code < 500 or time.monotonic() > deadline:
                    raise
            except ConnectionError:
                # HAProxy cuts what is under way at a worker that has stopped listening.
                self.cuts += 1
                if self.cuts > WORKERS:
                    raise


def test_an_update_restarts_every_node_while_a_client_chats(tmp_path: Path) -> None:
    manifests = render(*VALUES)
    files = {it["metadata"]["name"]: it["data"] for it in manifests if it["kind"] == "ConfigMap"}
    keys = ["cluster.key", "signing.key"]
    files["halyard-keys"] = {name: base64.b64encode(os.urandom(32)).decode() for name in keys}
    network = f"127.{random.randrange(2, 255)}.{random.randrange(255)}"
    hosts = (f"{network}.{number}" for number in range(1, 255))
    sets = {
        name: [
            Pod(f"{name}-{nth}", nth, next(hosts), it["spec"]["template"]["spec"], tmp_path)
            for nth in range(it["spec"]["replicas"])
        ]
        for it in manifests
        if it["kind"] in ("StatefulSet", "Deployment") and (name := it["metadata"]["name"])
    }
    [proxy] = sets.pop("chat-proxy")
    nodes = [pod for pods in sets.values() for pod in pods]
    addresses = {pod.name: pod.address for pod in nodes}

    with ExitStack() as cleanup, ThreadPoolExecutor() as controllers:
        for pod in nodes:
            pod.start(cleanup, [HALYARD], files, addresses)
        for pod in nodes:
            pod.wait_until_ready()
        proxy.start(cleanup, ["haproxy", "-db"], files, addresses)
        proxy.wait_until_ready()
        client = Client(proxy.address)
        room = client.call("POST", "/createRoom", {})["room_id"]
        since = client.call("GET", "/sync")["next_batch"]

        def update(pods: list[Pod]) -> None:
            for pod in reversed(pods):
                pod.process.terminate()
                assert pod.process.wait(pod.spec["terminationGracePeriodSeconds"]) == 0
                pod.start(cleanup, [HALYARD], files, addresses)
                pod.wait_until_ready()

        # Each set has a controller of its own, so the roles restart side by side.
        updates = [controllers.submit(update, pods) for pods in sets.values()]
        sent = 0
        while not sent or not all(it.done() for it in updates):
            sent += 1
            message = {"msgtype": "m.text", "body": str(sent)}
            client.call("PUT", f"/rooms/{room}/send/m.room.message/{sent}", message)
            answer = client.call("GET", f"/sync?since={since}")
            since, events = (
                answer["next_batch"],
                answer["rooms"]["join"][room]["timeline"]["events"],
            )
            assert [event["content"] for event in events] == [message]
        for it in updates:
            it.result()

        # As the guide runs it, in a node's container.
        store = sets["chat-store"][0]
        command = [HALYARD, "admin", *store.arguments[1:], "status", "--wait", str(int(PATIENCE_S))]
        environment = os.environ | store.variables
        status = subprocess.run(
            command, env=environment, check=False, capture_output=True, text=True
        )
        assert status.returncode == 0, status.stdout + status.stderr
        assert all(zone in status.stdout for zone in ("east", "north", "west")), status.stdout

        [job] = (it for it in manifests if it["kind"] == "Job")
        assert job["metadata"]["annotations"]["helm.sh/hook"] == "pre-upgrade"
        hook = Pod("hook", 0, next(hosts), job["spec"]["template"]["spec"], tmp_path)
        hook.start(cleanup, [HALYARD], files, addresses)
        assert hook.process.wait(PATIENCE_S) == 0
        store.process.terminate()
        store.process.wait(PATIENCE_S)
        hook.start(cleanup, [HALYARD], files, addresses)
        assert hook.process.wait(PATIENCE_S) != 0, "an update would begin with a store down"
