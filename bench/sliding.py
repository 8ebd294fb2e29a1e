#!/usr/bin/env python3
"""Times sliding sync as Element X asks for it, on any homeserver with open registration.

`rooms` makes one large account and times its first 20 rooms. `polls` compares what a parked poll
and a delivery cost the server in sliding sync and in /sync. See docs/sliding-sync.md.
"""

import argparse
import asyncio
import json
import os
import statistics
import time
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

V3 = "/_matrix/client/v3"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
ON = {"enabled": True}
SINGLE = "name encryption topic avatar canonical_alias power_levels join_rules tombstone create"
STATE = [
    *(["m.room.member", key] for key in ("$LAZY", "$ME")),
    *([f"m.room.{kind}", ""] for kind in [*SINGLE.split(), "history_visibility"]),
    *([kind, ""] for kind in ("io.element.functional_members", "org.matrix.msc1763.retention")),
    *([kind, "*"] for kind in ("m.space.parent", "m.space.child")),
    *([f"org.matrix.{kind}", "*"] for kind in ("msc3401.call.member", "msc3672.beacon_info")),
]
LAZY = quote(json.dumps({"room": {"state": {"lazy_load_members": True}}}))
ENCRYPTED = [{"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}]
CIPHERTEXT = {"algorithm": "m.megolm.v1.aes-sha2", "ciphertext": "x" * 600}
# Long enough for an allocator to give back what hashing passwords took.
SETTLING_S = 12
Json = dict[str, Any]


class Connection:
    """One kept-alive HTTP connection."""

    def __init__(self, url: str, token: str = "") -> None:
        self.url, self.token = urlsplit(url), token
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self.seconds = 0.0

    async def call(self, method: str, path: str, body: Json | None = None) -> Json:
        self.streams = self.streams or await asyncio.open_connection(
            self.url.hostname, self.url.port
        )
        reader, writer = self.streams
        sent = b"" if body is None else json.dumps(body, separators=(",", ":")).encode()
        head = f"{method} {path} HTTP/1.1\r\nhost: h\r\ncontent-length: {len(sent)}\r\n"
        head += f"authorization: Bearer {self.token}\r\n" if self.token else ""
        began = time.perf_counter()
        writer.write(f"{head}\r\n".encode() + sent)
        status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
        headers = dict(line.split(": ", 1) for line in lines if line)
        text = await reader.readexactly(int(headers.get("content-length", 0)))
        while "transfer-encoding" in headers:
            size = int(await reader.readline(), 16)
            text += (await reader.readexactly(size + 2))[:-2]
            if size == 0:
                break
        self.seconds = time.perf_counter() - began
        if status.split()[1] in ("429", "503"):
            await asyncio.sleep(1)
            return await self.call(method, path, body)
        assert status.split()[1] == "200", f"{path}: {status} {text!r}"
        return json.loads(text)

    def another(self) -> "Connection":
        return Connection(self.url.geturl(), self.token)

    async def say(self, room: str) -> None:
        path = f"{V3}/rooms/{quote(room)}/send/m.room.encrypted/{uuid.uuid4().hex}"
        await self.call("PUT", path, CIPHERTEXT)

    async def create_room(self) -> str:
        body = {"preset": "public_chat", "name": "A room", "initial_state": ENCRYPTED}
        return (await self.call("POST", f"{V3}/createRoom", body))["room_id"]


async def register(url: str) -> Connection:
    body = {"username": uuid.uuid4().hex, "password": "p" * 20, "auth": {"type": "m.login.dummy"}}
    return Connection(
        url, (await Connection(url).call("POST", f"{V3}/register", body))["access_token"]
    )


def room_list(last: int) -> Json:
    rooms = {"ranges": [[0, last]], "timeline_limit": 1, "required_state": STATE}
    extensions = {"account_data": ON, "typing": ON, "receipts": ON | {"rooms": ["*"]}}
    return {"conn_id": "room-list", "lists": {"all_rooms": rooms}, "extensions": extensions}


async def time_rooms(args: argparse.Namespace) -> None:
    owner = Connection(args.url, args.token) if args.token else await register(args.url)

    async def make(connection: Connection, count: int) -> None:
        for _ in range(count):
            await connection.say(await connection.create_room())

    if not args.token:
        await asyncio.gather(*(make(owner.another(), args.rooms // 20) for _ in range(20)))
        print(f"to time it cold, restart the server and add --token {owner.token}")
    times = []
    for _ in range(21):
        answer = await owner.call("POST", f"{SLIDING}?timeout=0", room_list(19))
        times.append(owner.seconds * 1000)
        assert len(answer["rooms"]) == 20
    count, (cold, *warm) = answer["lists"]["all_rooms"]["count"], times
    print(f"first 20 of {count} rooms: cold {cold:.1f} ms, warm", end=" ")
    print(f"median {statistics.median(warm):.1f} ms, worst {max(warm):.1f} ms")


async def classic(connection: Connection, seen: Callable[[int], None]) -> None:
    query = ""
    while True:
        answer = await connection.call("GET", f"{V3}/sync?filter={LAZY}{query}")
        rooms = answer.get("rooms", {}).get("join", {}).values()
        seen(sum(len(room["timeline"]["events"]) for room in rooms))
        query = f"&timeout=120000&since={answer['next_batch']}"


async def listing(connection: Connection, seen: Callable[[int], None]) -> None:
    query = "timeout=0"
    while True:
        answer = await connection.call("POST", f"{SLIDING}?{query}", room_list(19))
        seen(sum(len(room.get("timeline", [])) for room in answer.get("rooms", {}).values()))
        query = f"timeout=120000&pos={quote(answer['pos'])}"


async def encryption(connection: Connection, seen: Callable[[int], None]) -> None:
    query, to_device = "timeout=0", ON
    while True:
        body = {"conn_id": "encryption", "extensions": {"e2ee": ON, "to_device": to_device}}
        answer = await connection.call("POST", f"{SLIDING}?{query}", body)
        seen(0)
        query = f"timeout=120000&pos={quote(answer['pos'])}"
        to_device = ON | {"since": answer["extensions"]["to_device"]["next_batch"]}


Loop = Callable[[Connection, Callable[[int], None]], Awaitable[None]]
DEVICES: dict[str, list[Loop]] = {
    "sync": [classic],
    "room-list": [listing],
    "both": [listing, encryption],
}


def usage(pids: list[int]) -> tuple[float, int]:
    """The CPU seconds that these processes have taken, and their resident bytes."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in pids]
    seconds = sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")
    return seconds, sum(int(it[21]) for it in fields) * os.sysconf("SC_PAGE_SIZE")


async def time_polls(args: argparse.Namespace) -> None:
    users = [await register(args.url) for _ in range(args.users)]
    room = await users[0].create_room()
    for user in users[1:]:
        await user.call("POST", f"{V3}/join/{quote(room)}", {})
    answers = events = 0

    def seen(count: int) -> None:
        nonlocal answers, events
        answers, events = answers + 1, events + count

    async def until(is_done: Callable[[], bool]) -> None:
        while not is_done():
            assert not any(task.done() and task.result() for task in polls)
            await asyncio.sleep(0.005)

    # The first half loads the users and fills the allocator's gaps, which is no cost of a poll.
    polls, resident = [], []
    for copies in (args.copies - args.copies // 2, args.copies // 2):
        for user in users * copies:
            for loop in DEVICES[args.dialect]:
                polls.append(asyncio.create_task(loop(user.another(), seen)))
            await until(lambda: answers + 20 >= len(polls))
        await until(lambda: answers >= len(polls))
        await asyncio.sleep(SETTLING_S)
        resident.append((len(polls), usage(args.pids)[1]))
    (few, before), (many, after) = resident
    print(f"{args.dialect}: {(after - before) / max(many - few, 1):.0f} bytes a parked poll")

    sender, devices, events = users[0].another(), args.users * args.copies, 0
    began = usage(args.pids)[0]
    for number in range(1, args.messages + 1):
        await sender.say(room)
        await until(lambda number=number: events >= number * devices)
    print(f"{args.dialect}: {(usage(args.pids)[0] - began) / events * 1e6:.1f} µs a delivery")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    cases = parser.add_subparsers(required=True)
    rooms = cases.add_parser("rooms")
    rooms.add_argument("--rooms", type=int, default=20_000)
    rooms.add_argument("--token", help="of an account that an earlier run made")
    rooms.set_defaults(run=time_rooms)
    polls = cases.add_parser("polls")
    polls.add_argument("dialect", choices=DEVICES)
    polls.add_argument("pids", type=int, nargs="+", help="the server's processes")
    polls.add_argument("--users", type=int, default=100)
    polls.add_argument("--copies", type=int, default=20, help="polling loops for each user")
    polls.add_argument("--messages", type=int, default=50)
    polls.set_defaults(run=time_polls)
    args = parser.parse_args()
    asyncio.run(args.run(args))


if __name__ == "__main__":
    main()
