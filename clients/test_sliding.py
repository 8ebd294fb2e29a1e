"""matrix-sdk's `SyncService`, which Element X runs. It plays the fork stories too."""

import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import urllib3

from servers import HERE, POOL, SLIDING, Halyard, eventually


def is_healthy(url: str) -> bool:
    try:
        return POOL.request("GET", f"{url}/health").status == 200
    except urllib3.exceptions.HTTPError:
        return False


def workers(cluster: Halyard) -> list[dict]:
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["client_url"]]


@pytest.fixture
def behind_haproxy(tmp_path: Path) -> Iterator[tuple[Halyard, Halyard]]:
    """A cluster of its own, and its name at the address of the shipped HAProxy set-up."""
    cluster, front = Halyard("home.test"), Halyard("home.test")
    cluster.start(tmp_path, [], "--log=1", "--store=1", "--sync=2", "--no-restart")
    addresses = {"HALYARD_LISTEN": front.address}
    for number, node in enumerate(workers(cluster), 1):
        addresses[f"HALYARD_SYNC_{number}"] = node["client_url"].removeprefix("http://")
    command = ["haproxy", "-db", "-n", "200", "-f", HERE.parent / "deploy/haproxy.cfg"]
    path = f"{os.environ['PATH']}:/usr/sbin"
    try:
        with subprocess.Popen(command, env={"PATH": path, **addresses}) as haproxy:
            try:
                eventually("HAProxy is up", lambda: is_healthy(front.url))
                yield cluster, front
            finally:
                haproxy.kill()
    finally:
        cluster.stop()


def test_the_sync_service_carries_on_when_its_worker_is_killed(
    behind_haproxy: tuple[Halyard, Halyard], log_in: Callable, request: pytest.FixtureRequest
) -> None:
    cluster, front = behind_haproxy
    ann, bob = (log_in(SLIDING, front.register(name)) for name in ["ann", "bob"])
    room = ann.user.create_room(encrypted=True)
    bob.join(room)
    ann.sees(room, bob.user.id)
    ann.send(room, "before")
    bob.reads(room, "before")

    # Each in turn, so that both devices lose theirs.
    for number, node in enumerate(workers(cluster)):
        os.kill(node["pid"], signal.SIGKILL)
        ann.send(room, f"without {number}")
        bob.reads(room, f"without {number}")
        bob.send(room, f"answer {number}")
        ann.reads(room, f"answer {number}")
        if number == 0:
            again = subprocess.Popen(node["command"])
            request.addfinalizer(lambda again=again: (again.kill(), again.wait()))
            eventually("the worker is back", lambda node=node: is_healthy(node["client_url"]))
