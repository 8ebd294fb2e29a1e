"""Accounts that act through the client API, and devices that follow state through sync alone."""

from __future__ import annotations

import asyncio
import inspect
import json
import operator
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any, Self
from urllib.parse import quote

from rigs.launch import PATIENCE_S

if TYPE_CHECKING:
    from servers import Server

Json = dict[str, Any]
State = dict[tuple[str, str], str]

PASSWORD = "correct horse battery staple"


class Refused(Exception):
    def __init__(self, request: str, status: int, body: str) -> None:
        super().__init__(f"{request}: {status} {body}")
        self.status = status


async def eventually(what: str, probe: Callable[[], Any]) -> Any:
    """Returns the first true value of `probe`, which may be a coroutine function."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        value = probe()
        if value := await value if inspect.isawaitable(value) else value:
            return value
        assert time.monotonic() < deadline, f"still waiting until {what}"
        await asyncio.sleep(0.1)


def by_key(events: list[Json]) -> State:
    return {(event["type"], event["state_key"]): event["event_id"] for event in events}


def difference(ours: State, theirs: State) -> dict[tuple[str, str], tuple[str | None, str | None]]:
    keys = sorted(key for key in ours.keys() | theirs.keys() if ours.get(key) != theirs.get(key))
    return {key: (ours.get(key), theirs.get(key)) for key in keys}


class User:
    @classmethod
    async def register(cls, server: Server, name: str) -> Self:
        user = cls()
        user.server, user.token = server, None
        body = {"username": f"{name}.{uuid.uuid4().hex[:6]}", "password": PASSWORD}
        answer = await user.call("POST", "register", **body, auth={"type": "m.login.dummy"})
        user.id, user.token = answer["user_id"], answer["access_token"]
        return user

    async def call(self, method: str, *path: str, query: Json | None = None, **body: Any) -> Any:
        url = "/".join([self.server.url, "_matrix/client/v3", *(quote(part, "") for part in path)])
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        body = None if method == "GET" else body
        send = partial(self.server.world.http.request, params=query, json=body, headers=headers)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            async with send(method, url) as response:
                if response.ok:
                    return await response.json()
                pause = response.headers.get("Retry-After")
                if (
                    response.status not in (429, 503)
                    or pause is None
                    or time.monotonic() > deadline
                ):
                    what = f"{self.server}: {method} {'/'.join(path)}"
                    raise Refused(what, response.status, await response.text())
            await asyncio.sleep(int(pause))

    async def create(self, version: str, preset: str = "public_chat", **fields: Any) -> str:
        room = await self.call("POST", "createRoom", room_version=version, preset=preset, **fields)
        return room["room_id"]

    async def enter(self, how: str, room: str, via: Server) -> None:
        """`how` is `join` or `knock`."""
        await self.call("POST", how, room, query={"via": via.name, "server_name": via.name})

    async def leave(self, room: str) -> None:
        await self.call("POST", "rooms", room, "leave")

    async def act_on(self, how: str, room: str, user: User) -> None:
        """`how` is `invite`, `kick`, `ban` or `unban`."""
        await self.call("POST", "rooms", room, how, user_id=user.id)

    async def say(self, room: str, body: str) -> str:
        path = "rooms", room, "send", "m.room.message", uuid.uuid4().hex
        return (await self.call("PUT", *path, msgtype="m.text", body=body))["event_id"]

    async def set_state(self, room: str, kind: str, key: str = "", **content: Any) -> str:
        return (await self.call("PUT", "rooms", room, "state", kind, key, **content))["event_id"]

    async def set_power(self, room: str, levels: dict[str, int]) -> str:
        content = await self.call("GET", "rooms", room, "state", "m.room.power_levels", "")
        content["users"] = {**content.get("users", {}), **levels}
        return await self.set_state(room, "m.room.power_levels", **content)

    async def state(self, room: str) -> State:
        return by_key(await self.call("GET", "rooms", room, "state"))

    async def members(self, room: str) -> set[str]:
        return set((await self.call("GET", "rooms", room, "joined_members"))["joined"])

    async def has(self, room: str, event: str) -> Json | None:
        """Whether this user's server has accepted the event."""
        try:
            return await self.call("GET", "rooms", room, "event", event)
        except Refused as refusal:
            if refusal.status != 404:
                raise

    async def history(self, room: str) -> list[str]:
        """Every message's body, oldest first."""
        query, events = {"dir": "b", "limit": 40}, []
        while True:
            page = await self.call("GET", "rooms", room, "messages", query=query)
            events += page["chunk"]
            if "end" not in page:
                return [event["content"]["body"] for event in events if "body" in event["content"]][
                    ::-1
                ]
            query["from"] = page["end"]


class Follower:
    """A device in a long poll. It holds each room's state as a client of its dialect would."""

    def __init__(self, user: User, state_after: bool = True) -> None:
        self.user, self.state_after = user, state_after
        self.sections, self.previews = {}, {}
        self.state, self.timeline, self.ephemeral = (
            defaultdict(kind) for kind in (dict, list, list)
        )
        self.polling = asyncio.create_task(self.poll())

    async def poll(self) -> None:
        query = {"timeout": 20000, "filter": json.dumps({"room": {"timeline": {"limit": 1000}}})}
        if self.state_after:
            query["use_state_after"] = "true"
        while True:
            response = await self.sync(query)
            query["since"] = response["next_batch"]
            for section, rooms in response.get("rooms", {}).items():
                for room, update in rooms.items():
                    self.apply(section, room, update)

    async def sync(self, query: Json) -> Json:
        return await self.user.call("GET", "sync", query=query)

    def apply(self, section: str, room: str, update: Json) -> None:
        part = lambda name: update.get(name, {}).get("events", [])
        self.sections[room] = section
        self.previews[room] = part("invite_state") + part("knock_state")
        self.timeline[room] += [event["event_id"] for event in part("timeline")]
        self.ephemeral[room] += part("ephemeral")
        changes = part("state_after") if self.state_after else part("state") + part("timeline")
        for event in filter(lambda event: "state_key" in event, changes):
            self.state[room].update(by_key([event]))
            if event.get("unsigned", {}).get("org.halyard.deleted"):
                del self.state[room][event["type"], event["state_key"]]

    async def until(self, what: str, condition: Callable[[], bool]) -> None:
        def probe() -> bool:
            return self.polling.result() if self.polling.done() else condition()

        await eventually(f"{self.user.id} on {self.user.server} {what}", probe)

    async def finds(self, room: str, section: str) -> None:
        await self.until(
            f"has the room under {section}", lambda: self.sections.get(room) == section
        )

    async def gets(self, room: str, *events: str) -> None:
        for event in events:
            arrived = partial(operator.contains, self.timeline[room], event)
            await self.until(f"gets {event} in {room}", arrived)

    def close(self) -> None:
        self.polling.cancel()
