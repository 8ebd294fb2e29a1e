"""Times each kind of request on a small and a large input, to show which grows too quickly.

It starts a default cluster, and a second server that federates with it. A size is at once the
members of a room, the rooms of an account, and a fifth of that room's messages. Each line has the
request's items, the time and the CPU of the first try, and the medians of the other tries. The CPU
is that of both servers. Pushes and bridges have scripted cases of their own.
"""

import argparse
import http.client
import json
import os
import random
import re
import signal
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any
from urllib.parse import quote

from rigs.launch import Port, binary, start_whole

Json = dict[str, Any]
V1, V3 = "/_matrix/client/v1", "/_matrix/client/v3"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
ENCRYPTED = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
LAZY = quote(json.dumps({"room": {"state": {"lazy_load_members": True}}}))
TRIES = 4
AT_ONCE = 32
connections = threading.local()


def text(length: int) -> str:
    return random.randbytes(length // 2 + 1).hex()[:length]


def each(work: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(AT_ONCE) as pool:
        return list(pool.map(work, items))


def until(holds: Callable[[], object]) -> None:
    while not holds():
        time.sleep(0.02)


@dataclass
class User:
    address: str
    id: str = ""
    token: str = ""

    def request(self, method: str, path: str, body: Json | None = None) -> tuple[int, bytes]:
        open_ones = vars(connections)
        if self.address not in open_ones:
            open_ones[self.address] = http.client.HTTPConnection(self.address)
        connection, content = open_ones[self.address], None if body is None else json.dumps(body)
        path = path if path.startswith("/_matrix") else V3 + path
        try:
            connection.request(method, path, content, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
        except ConnectionError:
            del open_ones[self.address]
            return 503, b""
        return response.status, response.read()

    def raw(self, method: str, path: str, body: Json | None = None) -> bytes:
        while (answer := self.request(method, path, body))[0] in (429, 503):
            time.sleep(0.2)
        assert answer[0] == 200, (path, answer)
        return answer[1]

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        return json.loads(self.raw(method, path, body))

    def create(self, **more: Any) -> str:
        body = {"preset": "public_chat", "name": text(12), "initial_state": [ENCRYPTED]} | more
        return self.call("POST", "/createRoom", body)["room_id"]

    def join(self, room: str) -> None:
        self.raw("POST", f"/join/{quote(room)}?via=near.test", {})

    def say(self, room: str, kind: str = "m.room.message", **more: Any) -> str:
        content = {"msgtype": "m.text", "body": text(random.randint(20, 900))} | more
        path = f"/rooms/{quote(room)}/send/{kind}/{uuid.uuid4().hex}"
        return self.call("PUT", path, content)["event_id"]

    def has(self, room: str, last: str) -> bool:
        return last.encode() in self.raw("GET", f"/rooms/{quote(room)}/messages?dir=b&limit=1")

    def upload_keys(self, one_time_keys: int) -> None:
        keys = {"user_id": self.id, "device_id": "D", "algorithms": [text(20)], "signatures": {}}
        keys["keys"] = {"ed25519:D": text(43), "curve25519:D": text(43)}
        key = lambda: {"key": text(43), "signatures": {self.id: {"ed25519:D": text(86)}}}
        once = {f"signed_curve25519:{text(8)}": key() for _ in range(one_time_keys)}
        self.raw("POST", "/keys/upload", {"device_keys": keys, "one_time_keys": once})


def register(address: str) -> User:
    body = {"username": f"u{text(16)}", "device_id": "D", "auth": {"type": "m.login.dummy"}}
    made = User(address).call("POST", "/register", body | {"password": "-"})
    return User(address, made["user_id"], made["access_token"])


@dataclass
class Stage:
    near: str
    far: str
    far_pid: int
    pids: list[int]
    only: str

    def cpu_ms(self) -> float:
        """Linux numbers the clock of a process after its id."""
        return sum(time.clock_gettime((~pid << 3) | 2) for pid in self.pids) * 1e3

    def time(self, name: str, items: int, work: Callable[[], object], tries: int = TRIES) -> None:
        figures = []
        for _ in range(tries if re.search(self.only, name) else 0):
            cpu_ms, began = self.cpu_ms(), time.monotonic()
            work()
            figures.append(((time.monotonic() - began) * 1e3, self.cpu_ms() - cpu_ms))
        if figures:
            again = map(median, zip(*(figures[1:] or figures), strict=True))
            print(f"{name:<52}{items:>7}", *(f"{it:>9.1f}" for it in (*figures[0], *again)))

    def get(self, name: str, items: int, user: User, path: str) -> None:
        self.time(name, items, lambda: user.raw("GET", path))

    def post(self, name: str, items: int, user: User, path: str, body: Json) -> None:
        self.time(name, items, lambda: user.raw("POST", path, body))


def talk(members: list[User], room: str, count: int) -> tuple[str, str]:
    """Returns the first message, which has a long thread, and the last."""
    said = [members[0].say(room)]

    def say_one(_: int) -> None:
        kind, relation = "m.room.message", {"event_id": random.choice(said[-20:])}
        match random.randrange(10):
            case 0:
                relation = {"rel_type": "m.thread", "event_id": said[0]}
            case 1:
                relation["rel_type"] = "m.thread"
            case 2:
                kind, relation = (
                    "m.reaction",
                    relation | {"rel_type": "m.annotation", "key": text(6)},
                )
            case _:
                return said.append(random.choice(members).say(room))
        random.choice(members).say(room, kind, **{"m.relates_to": relation})

    each(say_one, range(count))
    return said[0], members[0].say(room)


def time_history(stage: Stage, reader: User, room: str, first: str, size: int) -> None:
    def get(name: str, items: int, rest: str, version: str = V3) -> None:
        stage.get(f"history: {name}", items, reader, f"{version}/rooms/{quote(room)}/{rest}")

    lazy, page = quote('{"lazy_load_members":true}'), min(size, 1000)
    get("a short page", 20, f"messages?dir=b&limit=20&filter={lazy}")
    get("a long page", page, f"messages?dir=b&limit={page}&filter={lazy}")
    get(
        "files, of which there are none",
        5 * size,
        "messages?dir=b&filter=" + quote('{"contains_url":true}'),
    )
    get("one event with a long thread", size // 2, f"event/{quote(first)}")
    get("its context", 20, f"context/{quote(first)}?limit=20&filter={lazy}")
    get("its thread", 50, f"relations/{quote(first)}/m.thread?limit=50", V1)
    get("its thread, recursively", 50, f"relations/{quote(first)}?limit=50&recurse=true", V1)
    get("threads", 20, "threads", V1)
    get("own threads", 20, "threads?include=participated", V1)
    get("a date", 1, f"timestamp_to_event?dir=b&ts={time.time_ns() // 10**6 - 500}", V1)
    for rest in ("members", "joined_members", "state"):
        get(rest, size, rest)


def time_keys(stage: Stage, where: str, asker: User, members: list[User]) -> None:
    def of_all(value: object) -> Json:
        return {member.id: value for member in members}

    def send() -> None:
        messages = of_all({"D": {"ciphertext": text(900)}})
        asker.raw("PUT", f"/sendToDevice/m.room.encrypted/{text(16)}", {"messages": messages})

    size, claim = len(members), {"one_time_keys": of_all({"D": "signed_curve25519"})}
    stage.post(f"keys: query, {where}", size, asker, "/keys/query", {"device_keys": of_all([])})
    stage.post(f"keys: claim, {where}", size, asker, "/keys/claim", claim)
    stage.time(f"keys: share a room key, {where}", size, send)


def time_backup(stage: Stage, user: User, size: int) -> None:
    algorithm = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
    version = user.call("POST", "/room_keys/version", algorithm)["version"]
    path = f"/room_keys/keys?version={version}"
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
    one = lambda: {"sessions": {text(43): key | {"session_data": {"ciphertext": text(600)}}}}
    upload = lambda: user.raw("PUT", path, {"rooms": {f"!{text(8)}:a": one() for _ in range(size)}})
    stage.time("keys: back up", size, upload)
    stage.get("keys: restore a backup", TRIES * size, user, path)


def time_syncs(stage: Stage, user: User, what: str, size: int, since: str) -> None:
    def sliding(name: str, items: int, state: list[list[str]]) -> None:
        rooms = {"ranges": [[0, items - 1]], "timeline_limit": 1, "required_state": state}
        stage.post(f"sync: {what}, {name}", items, user, SLIDING, {"lists": {"all": rooms}})

    stage.get(f"sync: {what}, first and lazy", size, user, f"/sync?filter={LAZY}")
    stage.get(f"sync: {what}, first and whole", size, user, "/sync")
    stage.get(f"sync: {what}, after a gap", size, user, f"/sync?filter={LAZY}&since={since}")
    usual = [["m.room.name", ""], ["m.room.encryption", ""], ["m.room.member", "$LAZY"]]
    sliding("a first sliding page", 20, usual)
    sliding("a whole sliding list", size, usual)
    now = user.call("GET", f"/sync?filter={LAZY}&since={since}")["next_batch"]
    stage.get(f"keys: changes, {what}", size, user, f"/keys/changes?from={since}&to={now}")


def time_backlog(stage: Stage, author: User, guest: User, rooms: list[str], count: int) -> None:
    """The other server is paused while the messages are written."""
    each(guest.join, rooms)
    os.kill(stage.far_pid, signal.SIGSTOP)
    each(author.say, (rooms * count)[:count])
    last = list(zip(rooms, each(author.say, rooms), strict=True))

    def catch_up() -> None:
        os.kill(stage.far_pid, signal.SIGCONT)
        for room, event in last:
            until(lambda room=room, event=event: guest.has(room, event))

    stage.time(f"federation: a backlog in {len(rooms)} rooms", count + len(rooms), catch_up, 1)
    os.kill(stage.far_pid, signal.SIGCONT)


def play(stage: Stage, size: int) -> None:
    members = each(register, [stage.near] * size)
    each(lambda member: member.upload_keys(2 * TRIES), members)
    host, regular, guest = members[0], register(stage.near), register(stage.far)
    room = host.create()
    tokens = [it.call("GET", "/sync")["next_batch"] for it in (host, regular)]
    each(lambda member: member.join(room), members[1:])
    first, _ = talk(members, room, 5 * size)
    rooms = each(lambda _: regular.create(), range(size))
    each(regular.say, rooms * 3)

    time_syncs(stage, host, "a large room", size, tokens[0])
    time_syncs(stage, regular, "many rooms", size, tokens[1])
    time_history(stage, host, room, first, size)
    time_keys(stage, "our users", host, members)
    time_backup(stage, host, size)
    stage.time("keys: a new device in many rooms", size, lambda: regular.upload_keys(1))
    rename = lambda: regular.raw(
        "PUT", f"/profile/{regular.id}/displayname", {"displayname": text(9)}
    )
    stage.time("joins: a new name in many rooms", size, rename, 1)
    newcomers = each(register, [stage.near] * TRIES)
    stage.time("joins: a large room", size, lambda: newcomers.pop().join(room))
    stage.time("joins: a large room of another server", size, lambda: guest.join(room), 1)
    guest.join(room)

    def page_to_the_start() -> None:
        path, page = f"/rooms/{quote(room)}/messages?dir=b&limit=100", {"end": ""}
        while "end" in page:
            page = guest.call("GET", f"{path}&from={quote(page['end'])}")

    stage.time("history: all of it, from another server", 6 * size, page_to_the_start, 1)
    stage.time("history: all of it again", 6 * size, page_to_the_start, 1)
    time_keys(stage, "another server's users", guest, members)
    for some in (rooms[:1], rooms[1:50]):
        time_backlog(stage, regular, guest, some, 2 * size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[70, 1700])
    parser.add_argument("--only", default="", help="a pattern for the names of the lines to time")
    args = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        ports, pids = {"near": Port(), "far": Port()}, []
        for name, form in [("near", "cluster"), ("far", "serve")]:
            peers = {f"{other}.test": port.url for other, port in ports.items() if other != name}
            (folder / name).mkdir()
            own = {"name": f"{name}.test", "port": ports[name], "data": folder / name / "data"}
            pids.append(start_whole(cleanup, Path(binary()), form, peers=peers, **own).pid)
        cleanup.callback(os.kill, pids[1], signal.SIGCONT)
        nodes = json.loads((folder / "near/data/cluster.json").read_text())["nodes"]
        pids += [node["pid"] for node in nodes]
        stage = Stage(ports["near"].address, ports["far"].address, pids[1], pids, args.only)
        for size in args.sizes:
            heads = ("first ms", "its CPU", "again ms", "its CPU")
            print(f"{f'Size {size}':<52}{'items':>7}", *(f"{it:>9}" for it in heads), flush=True)
            play(stage, size)


if __name__ == "__main__":
    main()
