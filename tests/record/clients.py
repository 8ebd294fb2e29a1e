"""Requests that are recorded with their answers, and devices that sync. Nothing here judges."""

import asyncio
import json
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from random import Random
from typing import Any
from urllib.parse import urlencode

from aiohttp import ClientError, ClientTimeout
from forkcheck.common import escape
from promises.client import API, Device, Json, Reply
from yarl import URL

from stage import Stage

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
# 0 is no answer, and 502 is HAProxy's for a write that it may not repeat.
TRY_AGAIN = 0, 429, 502, 503
GIVE_UP_S = 150


class Gate:
    """Closing it waits until every writer has finished its step."""

    def __init__(self) -> None:
        self.is_open, self.inside = asyncio.Event(), 0
        self.is_open.set()

    @asynccontextmanager
    async def passed(self) -> AsyncIterator[None]:
        while not self.is_open.is_set():
            await self.is_open.wait()
        self.inside += 1
        try:
            yield
        finally:
            self.inside -= 1

    @asynccontextmanager
    async def closed(self) -> AsyncIterator[None]:
        self.is_open.clear()
        while self.inside:
            await asyncio.sleep(0.05)
        yield
        self.is_open.set()


@dataclass
class World:
    stage: Stage
    dice: Random
    # Each user's first device. The very first owns the rooms.
    users: list[Device] = field(default_factory=list)
    readers: list["Reader"] = field(default_factory=list)
    # The rooms whose members never change, with those members.
    steady: dict[str, list[str]] = field(default_factory=dict)
    # Users come and go, and may read only what is said while they are in.
    private: str = ""
    forked: list[str] = field(default_factory=list)
    # The users who flood, each with a room.
    flooders: dict[str, Device] = field(default_factory=dict)
    gate: Gate = field(default_factory=Gate)

    @property
    def rooms(self) -> list[str]:
        return [*self.steady, self.private, *self.forked]

    def anywhere(self) -> str:
        return self.stage.url if self.dice.random() < 0.7 else self.dice.choice(self.stage.cluster.urls)

    def patience(self, is_rash: bool) -> float:
        return self.dice.uniform(0.001, 0.04) if is_rash and self.dice.random() < 0.1 else 12

    async def call(
        self, tag: str, device: Device, method: str, path: str, body: Any = None, *, url: str = "", patience: float = 12, **labels: Any
    ) -> Reply:
        url, began = url or self.anywhere(), time.time()
        target = URL(url + (path if path.startswith("/_") else API + path), encoded=True)
        options = {"data" if isinstance(body, str) else "json": body, "timeout": ClientTimeout(total=patience)}
        headers = {"Authorization": f"Bearer {device.token}"} if device.token else {}
        try:
            async with device.session.request(method, target, headers=headers, **options) as got:
                text = await got.text()
            reply = Reply(got.status, json.loads(text) if text.startswith(("{", "[")) else text)
        except (ClientError, TimeoutError) as error:
            reply = Reply(0, type(error).__name__)
        via = next((node.name for node in self.stage.cluster.with_role("sync") if node.url == url), "haproxy")
        request = {"user": device.user, "device": device.id, "via": via, "request": [method, path, body]}
        self.stage.recorder.note(tag, began=began, **request, **labels, status=reply.status, answer=reply.body)
        return reply

    async def insist(self, tag: str, device: Device, method: str, path: str, body: Any = None, rash: bool = False, **labels: Any) -> Reply:
        deadline = time.monotonic() + GIVE_UP_S
        while (reply := await self.call(tag, device, method, path, body, patience=self.patience(rash), **labels)).status in TRY_AGAIN:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path} failed for {GIVE_UP_S} s: {reply}")
            await asyncio.sleep(0.1)
        return reply

    async def get(self, tag: str, device: Device, path: str, **labels: Any) -> Any:
        return (await self.insist(tag, device, "GET", path, **labels)).ok(path)

    async def read_history(self, device: Device, room: str, **labels: Any) -> None:
        start = ""
        while True:
            path = f"/rooms/{escape(room)}/messages?dir=f&limit=1000{start}"
            page = await self.get("history", device, path, room=room, is_first=not start, **labels)
            if not page["chunk"] or "end" not in page:
                return
            start = f"&from={page['end']}"


@dataclass
class Reader:
    """A device that syncs. Its `dialect` is `after`, `classic` or `sliding`. One that roams picks its own nodes."""

    world: World
    device: Device
    dialect: str
    limit: int
    roams: bool
    # Stays away for long enough that nodes forget the user.
    sleeps: bool = False
    # The token, and that of sliding sync's to-device messages.
    tokens: tuple[str | None, str | None] = (None, None)
    kept: tuple[str | None, str | None] | None = None
    url: str = ""
    wakes: float = 0
    task: asyncio.Task | None = None

    def ask(self, tokens: tuple[str | None, str | None], timeout_ms: int) -> tuple[str, str, Json | None]:
        (since, inbox), query = tokens, {"timeout": timeout_ms}
        if self.dialect != "sliding":
            query |= {"filter": json.dumps({"room": {"timeline": {"limit": self.limit}}})} | ({"since": since} if since else {})
            return "GET", "/sync?" + urlencode(query | ({"use_state_after": "true"} if self.dialect == "after" else {})), None
        extensions: Json = {name: {"enabled": True} for name in ("to_device", "e2ee", "account_data", "receipts", "typing")}
        extensions["to_device"] |= {"since": inbox} if inbox else {}
        lists = {"all": {"ranges": [[0, 99]], "required_state": [["*", "*"]], "timeline_limit": self.limit}}
        return "POST", f"{SLIDING}?{urlencode(query | ({'pos': since} if since else {}))}", {"lists": lists, "extensions": extensions}

    async def sync(self, use: str, tokens: tuple[str | None, str | None], timeout_ms: int = 0, **labels: Any) -> Json:
        """`use` says what becomes of the answer: `live` is applied, `lost` is not, `first` and `replay` make views of their own."""
        world, deadline = self.world, time.monotonic() + GIVE_UP_S
        labels |= {"use": use, "since": tokens[0], "dialect": self.dialect, "roams": self.roams, "url": world.stage.url}
        while True:
            if self.roams:
                if not self.url or world.dice.random() < 0.1:
                    self.url = world.dice.choice(world.stage.cluster.urls)
                labels["url"] = self.url
            reply = await world.call("sync", self.device, *self.ask(tokens, timeout_ms), **labels)
            if reply.status not in TRY_AGAIN or time.monotonic() > deadline:
                return reply.ok(f"a sync of {self.device.user}")
            self.url = ""
            await asyncio.sleep(0.05)

    async def advance(self, timeout_ms: int, **labels: Any) -> None:
        keeps, (since, _) = self.world.dice.random() < 0.01, self.tokens
        answer = await self.sync("live", self.tokens, timeout_ms, keeps=keeps, **labels)
        self.tokens = answer.get("next_batch") or answer["pos"], answer.get("extensions", {}).get("to_device", {}).get("next_batch")
        self.kept = self.tokens if keeps else self.kept
        if since and not answer.get("org.halyard.reset") and self.world.dice.random() < 0.2:
            await self.fill_gaps(since, answer.get("rooms", {}))

    async def fill_gaps(self, since: str, rooms: Json) -> None:
        timelines = rooms if self.dialect == "sliding" else {room: it.get("timeline", {}) for room, it in rooms.get("join", {}).items()}
        for room, timeline in timelines.items():
            if room in self.world.steady and timeline.get("limited"):
                query = urlencode({"dir": "b", "limit": 1000, "from": timeline["prev_batch"], "to": since})
                await self.world.call("gap", self.device, "GET", f"/rooms/{escape(room)}/messages?{query}", room=room)

    async def follow(self) -> None:
        world, dice = self.world, self.world.dice
        while True:
            if (draw := dice.random()) < 0.02:
                await self.sync("lost", self.tokens)
            elif draw < 0.03 and self.kept:
                await self.sync("replay", self.kept)
            elif draw < 0.06 and self.dialect != "sliding":
                path = f"/rooms/{escape(room := dice.choice(world.forked))}/members?at={self.tokens[0]}"
                await world.call("members", world.users[0], "GET", path, room=room, reader=self.device.id, at=self.tokens[0], patience=1)
            await asyncio.sleep(max(0, self.wakes - time.monotonic()))
            await self.advance(8000)
            self.wakes = time.monotonic() + self.sleeps * dice.choice([0, 0, 10, 45])
            await asyncio.sleep(dice.choice([0.1] * 30 + [0.4] * 4 + [3]) if self.roams else 0.05)
