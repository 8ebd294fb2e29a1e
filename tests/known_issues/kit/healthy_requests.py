"""Each kind of request, by users who need only healthy partitions and servers."""

import asyncio
import json
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import Any

from bridge_kit import Bridge, Gateway
from crowd import several
from forkcheck.common import Refused, escape
from outage import Neighbour, Stage, say
from promises.client import API, Device, request, sync_path
from stuck_crowds import LISTS, SLIDING, Far, about_user, accounts

_numbers = count()


@dataclass
class World:
    stage: Stage
    gateway: Gateway
    bridge: Bridge
    bot: Device
    neighbour: Neighbour
    far: Far

    async def prepare(self, kinds: list[str]) -> dict[str, Callable[[], Coroutine[Any, Any, object]]]:
        """Each kind gets two users and a room of their own."""
        users = await accounts(self.stage, 2 * len(kinds))
        self.stage.maker = getattr(self.stage, "maker", None) or await self.stage.user()

        async def meet(kind: str, ann: Device, bob: Device) -> Pair:
            pair = Pair(self, ann, bob, await self.stage.room(ann, bob, *[self.bot] * (kind == "bridge"), encrypted=True))
            if kind == "push":
                await self.gateway.serve(ann)
            if kind.startswith("events"):
                pair.join = await self.neighbour.join(pair.room, self.stage.name("@f{}:" + self.neighbour.name))
            pair.since = (await ann.insist("GET", "/sync"))["next_batch"]
            return pair

        async def one(kind: str) -> Callable[[], Coroutine[Any, Any, object]]:
            ann, bob = await self.stage.user() if kind == "login" else users.pop(), users.pop()
            # What the last round's crowd has left may keep the node busy.
            for _ in range(20):
                with suppress(RuntimeError, Refused):
                    return partial(KINDS[kind], await meet(kind, ann, bob))
                await asyncio.sleep(1)
            raise RuntimeError(f"{kind} cannot be prepared")

        return dict(zip(kinds, await several(kinds, one, 4), strict=True))


@dataclass
class Pair:
    world: World
    ann: Device
    bob: Device
    room: str
    since: str = ""
    join: Any = None

    async def call(self, method: str, path: str, body: Any = None) -> Any:
        ann, far = self.ann, self.world.far.address
        path = path.format(room=escape(self.room), me=escape(ann.user), far=far, n=next(_numbers))
        body = body(self) if callable(body) else body
        return (await request(ann.session, method, ann.url + API * (path[:2] != "/_") + path, ann.token, body)).ok(path)

    async def until_woken_by(self, text: str) -> None:
        while text not in json.dumps(answer := await self.ann.must("GET", sync_path(self.since, 30_000))):
            self.since = answer["next_batch"]

    async def reaches(self, has: Callable[[str], bool]) -> None:
        event = await say(self.bob, self.room)
        while not has(event):
            await asyncio.sleep(0.02)


async def wake(pair: Pair) -> None:
    await asyncio.gather(pair.until_woken_by("hello"), say(pair.bob, pair.room))


async def delayed_event(pair: Pair) -> None:
    await pair.call("PUT", "/rooms/{room}/send/m.room.message/{n}?org.matrix.msc4140.delay=1", {"body": "a timer"})
    await pair.until_woken_by("a timer")


async def events_in(pair: Pair) -> None:
    neighbour = pair.world.neighbour
    await neighbour.transact([event := neighbour.build([pair.join], pair.join.pdu["sender"], None, {"body": "hello"})], [])
    await pair.until_woken_by(event.id)


async def remote_join(pair: Pair) -> None:
    stage, neighbour = pair.world.stage, pair.world.neighbour
    host = stage.name("@f{}:" + neighbour.name)
    neighbour.host(room := stage.name("!h{}:" + neighbour.name), host, {"users": {host: 100}}, [])
    await pair.ann.must("POST", f"/join/{escape(room)}?via={neighbour.name}", {})


async def ask_about(user: Callable[[Pair], str], pair: Pair) -> None:
    await asyncio.gather(*(pair.call(*it) for it in about_user(user(pair))))


CALLS: dict[str, tuple[Any, ...]] = {
    "first sync": ("GET", "/sync"),
    "sliding sync": ("POST", SLIDING, LISTS),
    "new room": ("POST", "/createRoom", {}),
    "state": ("PUT", "/rooms/{room}/state/m.room.topic/", {"topic": "Terns"}),
    "kick": ("POST", "/rooms/{room}/kick", lambda pair: {"user_id": pair.bob.user}),
    "leave": ("POST", "/rooms/{room}/leave", {}),
    "typing": ("PUT", "/rooms/{room}/typing/{me}", {"typing": True, "timeout": 1000}),
    "history": ("GET", "/rooms/{room}/messages?dir=b"),
    "members": ("GET", "/rooms/{room}/members"),
    "hierarchy": ("GET", "/_matrix/client/v1/rooms/{room}/hierarchy"),
    "search": ("POST", "/search", {"search_categories": {"room_events": {"search_term": "hello"}}}),
    "people": ("POST", "/user_directory/search", {"search_term": "u"}),
    "name": ("PUT", "/profile/{me}/displayname", {"displayname": "Ann"}),
    "account data": ("PUT", "/user/{me}/account_data/m.ignored_user_list", {"ignored_users": {"@x:y.test": {}}}),
    "push rule": ("PUT", "/pushrules/global/content/k", {"pattern": "k", "actions": ["notify"]}),
    "keys": ("POST", "/keys/upload", lambda pair: pair.ann.identity()),
    "logout": ("POST", "/logout", {}),
    "remote file": ("GET", "/_matrix/client/v1/media/download/{far}/f{n}"),
}
KINDS: dict[str, Callable[[Pair], Coroutine[Any, Any, object]]] = {
    **{kind: lambda pair, call=call: pair.call(*call) for kind, call in CALLS.items()},
    "wake": wake,
    "delayed event": delayed_event,
    "login": lambda pair: pair.ann.another(),
    "local user": partial(ask_about, lambda pair: pair.bob.user),
    "remote user": partial(ask_about, lambda pair: pair.world.stage.name("@f{}:" + pair.world.far.address)),
    "push": lambda pair: pair.reaches(pair.world.gateway.has),
    "bridge": lambda pair: pair.reaches(pair.world.bridge.has),
    "events in": events_in,
    "events out": lambda pair: pair.reaches(lambda event: event in pair.world.neighbour.got),
    "remote join": remote_join,
}
