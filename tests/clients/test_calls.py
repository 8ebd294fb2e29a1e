"""A cluster that is set up as docs/calls.md says, with coturn and matrix-js-sdk."""

import re
import socket
import subprocess
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from rigs.launch import Node, Port, Process, start_planned
from rigs.proxies import start_nginx
from servers import AFTER_503, HERE, PATIENCE_S, POOL, Halyard, User, escaped, eventually

GUIDE = (HERE.parents[1] / "docs/calls.md").read_text()
SECRET = "known+to/both="
UNSTABLE = "/unstable/org.matrix.msc4140/delayed_events"
HOUR_MS = 3_600_000


def from_guide(language: str) -> str:
    return re.search(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL)[1]


class Site(Halyard):
    def __init__(self, running: ExitStack, folder: Path) -> None:
        super().__init__("home.test")
        self.folder = folder
        (folder / "turn.secret").write_text(SECRET + "\n")
        settings = (
            f'server_name = "{self.name}"\npartitions = 2\n'
            "[clients]\nopen_registration = true\nrate_limits = false\n"
        ) + from_guide("toml").replace("/etc/halyard", str(folder))
        self.nodes = [Node(f"sync-{nth}", ["sync"]) for nth in range(2)]
        self.nodes += [Node(f"data-{nth}", ["log", "store"]) for nth in range(3)]
        self.processes = start_planned(running, self.binary, folder, self.nodes, settings)
        self.url = self.nodes[0].url

    def admin(self, *words: str) -> None:
        config = self.nodes[0].config
        subprocess.run([self.binary, "admin", "--config", config, *words], check=True)


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    with ExitStack() as running:
        yield Site(running, tmp_path_factory.mktemp("calls"))


def fetch(method: str, url: str, **how: object) -> dict:
    """The answer, with its `status`. A 429 is not waited out."""
    retries = AFTER_503.new(respect_retry_after_header=False)
    response = POOL.request(method, url, retries=retries, **how)
    return response.json() | {"status": response.status}


def attempt(user: User, method: str, path: str, body: dict | None = None) -> dict:
    url = f"{user.server.url}/_matrix/client{escaped(path)}"
    return fetch(method, url, json=body, headers={"Authorization": f"Bearer {user.token}"})


def schedule(user: User, room: str, text: str, delay_ms: int, **more: object) -> dict:
    body = {"delay_ms": delay_ms, "content": {"body": text}} | more
    return attempt(user, "PUT", f"/v3/rooms/{room}/delayed_event/org.test/{text}", body)


def act(user: User, delayed: dict, action: str, prefix: str = "/v1/delayed_events") -> int:
    return attempt(user, "POST", f"{prefix}/{delayed['delay_id']}/{action}")["status"]


def read(user: User, delayed: dict) -> dict:
    return attempt(user, "GET", f"/v1/delayed_events/{delayed['delay_id']}")


def outcome(user: User, delayed: dict) -> dict:
    return eventually("it is final", lambda: read(user, delayed).get("finalised"))


def events(user: User, room: str) -> list[dict]:
    chunk = user.call("GET", f"/rooms/{room}/messages?dir=f&limit=100")["chunk"]
    return [it for it in chunk if it["type"] == "org.test"]


def texts(user: User, room: str) -> list[str]:
    return sorted(it["content"]["body"] for it in events(user, room))


def test_coturn_relays_with_our_credentials(site: Site, tmp_path: Path) -> None:
    given, port = site.register("ann").call("GET", "/voip/turnServer"), Port()
    assert given["uris"][0] == "turn:turn.example.org:3478?transport=udp"
    (config := tmp_path / "turnserver.conf").write_text(
        from_guide("ini").replace("THE_SECRET", SECRET)
        + f"listening-ip=127.0.0.1\nrelay-ip=127.0.0.1\nlistening-port={port.number}\n"
        + "allow-loopback-peers\nno-cli\nno-tls\nno-dtls\nno-udp\nno-rfc5780\nrelay-threads=1\n"
        + f"log-file=stdout\npidfile={tmp_path}/pid\nuserdb={tmp_path}/db\n"
    )

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port.number)) == 0

    def relay(name: str) -> str:
        command = ["turnutils_uclient", "-t", "-y", "-c", "-L", "127.0.0.1", "-p", str(port.number)]
        command += ["-u", name, "-w", given["password"], "127.0.0.1"]
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=PATIENCE_S, check=False
        )
        return done.stdout

    with ExitStack() as running:
        Process(running, ["turnserver", "-c", config], tmp_path / "log").wait_until(listens)
        assert re.search(r"tot_recv_msgs=[1-9]", relay(given["username"]))
        assert "Cannot complete Allocation" in relay(given["username"] + "x")


def test_an_openid_token_names_its_user_and_does_nothing_else(site: Site) -> None:
    ann, bob = site.register("ann"), site.register("bob")
    path = f"/user/{ann.id}/openid/request_token"
    token = ann.call("POST", path, {})["access_token"]
    url = f"{site.nodes[1].url}/_matrix/federation/v1/openid/userinfo?access_token="
    assert fetch("GET", url + token)["sub"] == ann.id
    assert attempt(bob, "POST", f"/v3{path}")["status"] == 403
    assert attempt(User(site, ann.id, token), "GET", "/v3/account/whoami")["status"] == 401
    assert [fetch("GET", url + it)["status"] for it in (ann.token, token[1:], "")] == [401] * 3
    site.admin("accounts", "lock", ann.id)
    assert fetch("GET", url + token)["status"] == 401


def test_the_shipped_nginx_lists_the_call_servers(site: Site, tmp_path: Path) -> None:
    front = Port()

    def known(name: str) -> dict:
        return fetch("GET", f"{front.url}/.well-known/matrix/{name}", headers={"Host": site.name})

    with ExitStack() as running:
        start_nginx(running, tmp_path, front.address, site.nodes[0].client_listen, site.name)
        assert known("server")["m.server"] == "home.test:443"
        assert known("client")["m.homeserver"] == {"base_url": "https://home.test"}
        [transport] = known("client")["org.matrix.msc4143.rtc_foci"]
        assert transport["livekit_service_url"] == "https://rtc.example.org/livekit/jwt"


def test_a_member_whose_client_dies_leaves_the_call(site: Site, log_in: Callable) -> None:
    ann = site.register("ann")
    room = ann.create_room(False)
    caller, watcher = log_in("matrix-js-sdk", ann), log_in("matrix-js-sdk", ann)
    for device in caller, watcher:
        device.sees(room, ann.id)
    transports = caller.ask("join_call", room=room)
    assert transports[0]["livekit_service_url"] == "https://rtc.example.org/livekit/jwt"
    known = site.exchange("GET", "/.well-known/matrix/client", None, None).json()
    assert known["org.matrix.msc4143.rtc_foci"] == transports
    in_call = lambda: watcher.ask("call_members", room=room)
    eventually("the caller is seen", lambda: in_call() == [caller.greeting["device"]])
    starts = lambda: [it["running_since"] for it in attempt(ann, "GET", UNSTABLE)["scheduled"]]
    first = eventually("its leave is scheduled", starts)
    eventually("its leave is put off", lambda: starts() > first)
    caller.stop()
    eventually("the caller has left", lambda: in_call() == [])


def test_a_call_on_sticky_events_is_seen_by_a_device_that_comes_late(
    site: Site, log_in: Callable
) -> None:
    ann = site.register("ann")
    room, caller = ann.create_room(False), log_in("matrix-js-sdk", ann)
    caller.sees(room, ann.id)
    caller.ask("join_call", room=room, sticky=True)
    members = eventually("it is in the call", lambda: caller.ask("call_members", room=room))
    assert "call.member" not in str(ann.call("GET", f"/rooms/{room}/state"))
    for nth in range(10):
        ann.call("PUT", f"/rooms/{room}/send/org.test/{nth}", {})
    watcher = log_in("matrix-js-sdk", ann)
    watcher.sees(room, ann.id)
    eventually("the caller is seen", lambda: watcher.ask("call_members", room=room) == members)
    caller.stop()
    eventually("its delayed leave is seen", lambda: watcher.ask("call_members", room=room) == [])


def test_sticky_events_reach_a_server_that_joins_later(world: SimpleNamespace) -> None:
    ann, bob = world.home.register("ann"), world.away.register("bob")
    room = ann.create_room(False)
    ann.set_state(room, "m.room.history_visibility", {"history_visibility": "joined"})
    ann.call("PUT", f"/rooms/{room}/send/org.test/0?sticky_duration_ms={HOUR_MS}", {"body": "now"})
    outcome(ann, schedule(ann, room, "delayed", 1, sticky_duration_ms=HOUR_MS))
    for nth in range(1, 30):
        ann.call("PUT", f"/rooms/{room}/send/org.test/{nth}", {"body": "hidden"})
    since, seen = bob.call("GET", "/sync")["next_batch"], []
    bob.call("POST", f"/join/{room}?via={world.home.name}", {})

    def has_both() -> bool:
        nonlocal since
        answer = bob.call("GET", f"/sync?since={since}")
        since, joined = answer["next_batch"], answer.get("rooms", {}).get("join", {}).get(room, {})
        seen.extend(it["content"]["body"] for it in joined.get("sticky", {}).get("events", []))
        return sorted(seen) == ["delayed", "now"]

    eventually("Bob has each once", has_both)


def test_restart_cancel_send_and_list(site: Site) -> None:
    ann, bob = site.register("ann"), site.register("bob")
    room = ann.create_room(False)
    bob.call("POST", f"/join/{room}", {})
    dropped = schedule(ann, room, "dropped", HOUR_MS)
    assert schedule(ann, room, "dropped", HOUR_MS) == dropped
    path = f"/rooms/{room}/send/org.test/1?org.matrix.msc4140.delay={HOUR_MS}"
    sent = ann.call("PUT", path, {"body": "sent"})
    listed = lambda: [it["content"]["body"] for it in attempt(ann, "GET", UNSTABLE)["scheduled"]]
    assert listed() == ["dropped", "sent"] and texts(ann, room) == []
    assert act(ann, dropped, "restart") == 200 and listed() == ["sent", "dropped"]

    actions = ["send", "cancel", "restart"]
    assert [act(bob, sent, it) for it in actions] == [404] * 3 and read(bob, sent)["status"] == 404
    since = ann.call("GET", "/sync")["next_batch"]
    assert (act(ann, sent, "send"), act(ann, dropped, "cancel")) == (200, 200)
    assert [act(ann, sent, it) for it in actions] == [200, 409, 409]
    assert [act(ann, dropped, it) for it in actions] == [409, 200, 409]
    assert act(ann, sent, "restart", UNSTABLE) == 404
    assert listed() == [] and texts(ann, room) == ["sent"]

    [own] = ann.call("GET", f"/sync?since={since}")["rooms"]["join"][room]["timeline"]["events"]
    assert own["unsigned"]["delay_id"] == sent["delay_id"]
    assert "transaction_id" not in own["unsigned"]
    assert "delay_id" not in events(bob, room)[0]["unsigned"]
    assert outcome(ann, sent)["event_id"] == own["event_id"] and read(ann, sent)["content"] == {}


def test_bad_requests_and_limits(site: Site) -> None:
    ann, bob = site.register("ann"), site.register("bob")
    room = ann.create_room(False)
    assert schedule(bob, room, "outsider", 1)["status"] == 403
    assert schedule(ann, room, "late", 25 * HOUR_MS)["errcode"] == "M_DELAY_TOO_LARGE"
    assert schedule(ann, room, "large", 1, content={"body": "x" * 70_000})["status"] == 413
    assert [schedule(ann, room, "odd", it)["status"] for it in (0, -1)] == [400, 400]
    for odd in {"content": []}, {"sticky_duration_ms": 1, "state_key": ""}:
        assert schedule(ann, room, "odd", 1, **odd)["status"] == 400
    path = f"/v3/rooms/{room}/send/org.test/1?org.matrix.msc4140.delay=soon"
    assert attempt(ann, "PUT", path, {})["status"] == 400
    path = f"/v3/rooms/{room}/send/m.room.redaction/1?org.matrix.msc4140.delay=1"
    assert attempt(ann, "PUT", path, {"redacts": "$unknown"})["status"] == 404
    full = [schedule(ann, room, f"n{nth}", HOUR_MS) for nth in range(101)]
    assert [it["status"] for it in full] == [200] * 100 + [429]
    assert HOUR_MS / 2 < full[-1]["retry_after_ms"] <= HOUR_MS
    act(ann, full[0], "cancel")
    outcome(ann, schedule(ann, room, "fits", 1))
    assert texts(ann, room) == ["fits"]


def test_nothing_is_sent_for_who_has_lost_the_right(site: Site) -> None:
    ann, *others = (site.register(name) for name in ("ann", "left", "locked", "gone"))
    room, (left, locked, gone) = ann.create_room(False), others
    for user in others:
        user.call("POST", f"/join/{room}", {})
    delayed = [schedule(user, room, "never", 10_000) for user in others]
    left.call("POST", f"/rooms/{room}/leave", {})
    assert act(left, delayed[0], "send") == 403 and "finalised" not in read(left, delayed[0])
    site.admin("accounts", "lock", locked.id)
    site.admin("accounts", "deactivate", gone.id, "--for-good")
    outcome(ann, schedule(ann, room, "last", 11_000))
    site.admin("accounts", "unlock", locked.id)
    assert outcome(left, delayed[0])["error"]["errcode"] == "M_FORBIDDEN"
    assert outcome(locked, delayed[1])["error"]["errcode"] == "M_USER_LOCKED"
    assert texts(ann, room) == ["last"]


def test_each_is_sent_once_through_a_split_and_two_deaths(tmp_path: Path) -> None:
    with ExitStack() as running:
        site = Site(running, tmp_path)
        owed = [(user, user.create_room(False), {}) for user in map(site.register, "abcdef")]
        for fault in [
            lambda: site.admin("split", "--to", "4"),
            lambda: site.admin("status", "--wait", str(PATIENCE_S)),
            site.processes[1].kill,
            site.processes[2].kill,
        ]:
            # Some fall due long after the fault, and some as it strikes.
            for delay_ms in 6000, 2000, 800, 400, 200, 50, 1:
                for user, room, own in owed:
                    text = uuid.uuid4().hex
                    own[text] = schedule(user, room, text, delay_ms)
            fault()
        for user, room, own in owed:
            sent = sorted(outcome(user, it)["event_id"] for it in own.values())
            assert sorted(it["event_id"] for it in events(user, room)) == sent
            assert texts(user, room) == sorted(own)
