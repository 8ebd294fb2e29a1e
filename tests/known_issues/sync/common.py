"""What the scripts of this folder share."""

import asyncio
import json
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from itertools import count
from typing import Any
from urllib.parse import urlencode

import aiohttp
from aiohttp import web
from forkcheck import pdu
from forkcheck.common import escape
from forkcheck.graph import Event
from forkcheck.listener import _Handlers
from promises.client import Device, Json, eventually, open_session, request
from promises.cluster import running
from promises.peer import Peer, listening
from rigs.launch import Cluster, next_address

CONTROL = "--control" in sys.argv[1:]
_transactions = count()
pdu._KEPT_CONTENT["m.room.redaction"] = {"redacts"}  # in room version 11


class CannotTell(Exception):
    """The script did not get as far as the thing that it judges."""


def run(case: Callable[[aiohttp.ClientSession], Awaitable[str | None]]) -> None:
    """`case` returns what is wrong, or None. Exits 1, 0, or 2 if it cannot tell."""

    async def play() -> str | None:
        async with open_session() as session:
            return await case(session)

    try:
        wrong = asyncio.run(play())
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"CANNOT TELL: {error}")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "HOLDS")
    sys.exit(1 if wrong else 0)


@asynccontextmanager
async def serving(**options: Any) -> AsyncIterator[Cluster]:
    """One node of the log, one store and one worker unless told otherwise, once every worker is healthy."""
    async with running(**{"log": 1, "store": 1, "sync": 1} | options) as cluster:
        await healthy(cluster)
        yield cluster


async def healthy(cluster: Cluster) -> None:
    async with open_session() as session:

        async def all_are() -> bool:
            return all([(await request(session, "GET", url + "/health")).status == 200 for url in cluster.urls])

        if not await eventually(all_are, 60):
            raise CannotTell("a worker did not become healthy")


async def sync(device: Device, since: str | None = None, room: Json | None = None, **query: Any) -> Json:
    """`room` is the room part of the filter."""
    query |= {"filter": json.dumps({"room": room or {}})} | ({"since": since} if since else {})
    return dict(await device.must("GET", "/sync?" + urlencode(query)))


def section(answer: Json, room: str, name: str = "join") -> Json:
    return dict(answer.get("rooms", {}).get(name, {}).get(room, {}))


async def say(device: Device, room: str, body: str = "hello", more: Json | None = None) -> str:
    path = f"/rooms/{escape(room)}/send/m.room.message/{next(_transactions)}"
    return str((await device.must("PUT", path, {"msgtype": "m.text", "body": body} | (more or {})))["event_id"])


async def set_state(device: Device, room: str, kind: str, content: Json, key: str = "") -> str:
    return str((await device.must("PUT", f"/rooms/{escape(room)}/state/{kind}/{escape(key)}", content))["event_id"])


@dataclass
class Federated:
    """A room of local Ann's, which Bob of another server has joined. A third server is not in it yet."""

    cluster: Cluster
    peer: Peer
    third: Peer
    ann: Device
    bob: str
    room: str
    tip: Event
    gives_missing_events: bool = True

    def message(self, parent: Event, body: str, sender: str | None = None) -> Event:
        return self.peer.build([parent], sender or self.bob, None, {"msgtype": "m.text", "body": body})

    def redaction(self, parent: Event, target: Event) -> Event:
        draft = self.peer._draft([parent], self.bob, None, {"redacts": target.id}, None)
        return self.peer.seal(draft | {"type": "m.room.redaction"}, parent)

    def withhold(self, event: Event) -> None:
        """From now on it cannot be fetched, so its children follow a gap."""
        del self.peer.graph.events[event.id]

    async def adopt(self, event: str) -> Event:
        return await self.peer.adopt(self.room, event)

    async def deliver(self, *events: Event) -> None:
        if errors := await self.peer.transact(list(events), []):
            raise CannotTell(f"events were turned down: {errors}")


@asynccontextmanager
async def federated(session: aiohttp.ClientSession, **options: Any) -> AsyncIterator[Federated]:
    peer, third = (Peer(session, next_address(), "", "tern.test", 11) for _ in range(2))
    missing_events, stage = _Handlers.missing_events, None

    async def unless_withheld(handlers: _Handlers, request: web.Request) -> web.Response:
        if stage and not stage.gives_missing_events:
            return web.json_response({"events": []})
        return await missing_events(handlers, request)

    _Handlers.missing_events = unless_withheld
    peers = {it.name: f"http://{it.name}" for it in (peer, third)}
    async with listening(peer), listening(third), serving(peers=peers, **options) as cluster:
        peer.target_url = third.target_url = cluster.urls[0]
        ann, bob = await Device.register(session, cluster.urls[0], "ann"), f"@bob:{peer.name}"
        room = await ann.create_room()
        stage = Federated(cluster, peer, third, ann, bob, room, await peer.join(room, bob))
        yield stage


def timeline(answer: Json, room: str) -> list[str]:
    return [it["event_id"] for it in section(answer, room).get("timeline", {}).get("events", [])]


async def read(device: Device, room: str, event: str) -> Json | None:
    """An event's content, if the device may have it."""
    reply = await device.call("GET", f"/rooms/{escape(room)}/event/{escape(event)}")
    if reply.status not in (200, 403, 404):
        raise CannotTell(f"/event got {reply}")
    return reply.body.get("content")
