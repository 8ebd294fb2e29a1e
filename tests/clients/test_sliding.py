"""matrix-sdk's `SyncService`, which Element X runs. It plays the fork stories too."""

import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
import urllib3

from servers import HERE, POOL, SLIDING, Halyard, eventually
from test_endpoints import violations
from tour import Call


def is_healthy(url: str) -> bool:
    try:
        return POOL.request("GET", f"{url}/health").status == 200
    except urllib3.exceptions.HTTPError:
        return False


def workers(cluster: Halyard) -> list[dict]:
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["client_url"]]


def haproxy_uses_first_worker(folder: Path) -> bool:
    log = (folder / "haproxy.log").read_text()
    return log.rfind("sync-1 is UP") >= log.rfind("sync-1 is DOWN")


@pytest.fixture
def behind_haproxy(tmp_path: Path) -> Iterator[tuple[Halyard, Halyard]]:
    """A cluster of its own, and its name at the address of the shipped HAProxy set-up."""
    cluster, front = Halyard("home.test"), Halyard("home.test")
    cluster.start(tmp_path, {}, "--log=1", "--store=1", "--sync=2", "--no-restart")
    addresses = {"HALYARD_LISTEN": front.address}
    for number, node in enumerate(workers(cluster), 1):
        addresses[f"HALYARD_SYNC_{number}"] = node["client_url"].removeprefix("http://")
    command = ["haproxy", "-db", "-n", "200", "-f", HERE.parents[1] / "deploy/haproxy.cfg"]
    path = f"{os.environ['PATH']}:/usr/sbin"
    try:
        with (
            (tmp_path / "haproxy.log").open("w") as log,
            subprocess.Popen(command, env={"PATH": path, **addresses}, stdout=log) as haproxy,
        ):
            try:
                eventually("HAProxy is up", lambda: is_healthy(front.url))
                yield cluster, front
            finally:
                haproxy.kill()
    finally:
        cluster.stop()


def test_the_sync_service_carries_on_when_its_worker_is_killed(
    behind_haproxy: tuple[Halyard, Halyard],
    log_in: Callable,
    request: pytest.FixtureRequest,
    tmp_path: Path,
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
            eventually("HAProxy misses it", lambda: not haproxy_uses_first_worker(tmp_path))
            again = subprocess.Popen(node["command"])
            request.addfinalizer(lambda again=again: (again.kill(), again.wait()))
            eventually("the worker is back", lambda: haproxy_uses_first_worker(tmp_path))


def test_each_part_of_a_response_follows_the_spec(
    world: SimpleNamespace, pytestconfig: pytest.Config
) -> None:
    """The spec has no sliding sync yet, so each part is held to the schema that it has in /sync."""
    ann, bob = world.home.register("ann"), world.home.register("bob")
    room = ann.create_room(encrypted=True, name="Ours", invite=[bob.id])
    invited = bob.create_room(encrypted=True, invite=[ann.id])
    event = ann.set_state(room, "m.room.topic", {"topic": "t"})
    ann.call("POST", f"/rooms/{room}/read_markers", {"m.read": event, "m.fully_read": event})
    ann.call("PUT", f"/rooms/{room}/typing/{ann.id}", {"typing": True})
    ann.call("PUT", "/sendToDevice/x/1", {"messages": {ann.id: {"*": {}}}})
    names = ["account_data", "e2ee", "receipts", "to_device", "typing"]
    body = {
        "lists": {"l": {"ranges": [[0, 9]], "timeline_limit": 5, "required_state": [["*", "*"]]}},
        "extensions": {name: {"enabled": True} for name in names},
    }
    path = "/unstable/org.matrix.simplified_msc3575/sync"
    answer = json.loads(world.home.request("POST", path, body, ann.token))

    entry, extensions = answer["rooms"][room], answer["extensions"]
    assert (entry["name"], entry["joined_count"], entry["invited_count"]) == ("Ours", 1, 1)
    joined = {
        "timeline": {"events": entry["timeline"]}
        | {k: entry[k] for k in ("limited", "prev_batch")},
        "state_after": {"events": entry["required_state"]},
        "ephemeral": {"events": [extensions[it]["rooms"][room] for it in ("receipts", "typing")]},
        "account_data": {"events": extensions["account_data"]["rooms"][room]},
    }
    invite = {"invite_state": {"events": answer["rooms"][invited]["invite_state"]}}
    as_sync = extensions["e2ee"] | {
        "next_batch": answer["pos"],
        "rooms": {"join": {room: joined}, "invite": {invited: invite}},
        "account_data": {"events": extensions["account_data"]["global"]},
        "to_device": {"events": extensions["to_device"]["events"]},
    }
    assert len(as_sync["to_device"]["events"]) == 1
    if spec := pytestconfig.option.spec:
        assert (
            list(violations(spec, [Call("GET /sync", "", 0, json.dumps(as_sync).encode())])) == []
        )


def test_an_invitee_reads_the_history_that_was_shared(
    world: SimpleNamespace, log_in: Callable
) -> None:
    ann, bob = (log_in(SLIDING, world.home.register(name)) for name in ["ann", "bob"])
    for device in (ann, bob):
        device.ask("cross_sign")
    room = ann.user.create_room(encrypted=True, preset="private_chat")
    ann.sees(room, ann.user.id)
    ann.send(room, "before bob")

    ann.ask("invite", room=room, user=bob.user.id)
    # matrix-sdk drops the keys if Bob joins before it has stored the invite. It also drops keys
    # that come after his join, if its sync has brought that join sooner than the answer to it.
    eventually("Bob is invited", lambda: bob.ask("inviter", room=room) == ann.user.id)
    eventually("the keys have come", lambda: bob.ask("has_bundle", room=room))
    bob.join(room)
    eventually("Bob reads it", lambda: "before bob" in bob.ask("history", room=room))
