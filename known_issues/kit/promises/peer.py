"""forkcheck's fake homeserver, with EDUs, rooms of its own, and the means to fork from any event."""

import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from aiohttp import web
from forkcheck import pdu
from forkcheck.common import CREATE, JOIN_RULES, POWER_LEVELS, Key, escape, key_of, member
from forkcheck.graph import Event
from forkcheck.listener import _Handlers
from forkcheck.remote import Remote

from .client import Json


@dataclass
class Peer(Remote):
    hosted: dict[str, Event] = field(default_factory=dict)  # each room's event that a join is offered on
    edus: list[Json] = field(default_factory=list)  # all that it was sent
    on_join: Callable[[], Awaitable[object]] | None = None  # runs after it has taken a join, and before it answers

    async def transact(self, events: list[Event], edus: list[Json]) -> dict[str, str]:
        """Returns the server's error for each event that it turned down."""
        body = {"origin": self.name, "origin_server_ts": self.now_ms(), "pdus": [e.pdu for e in events], "edus": edus}
        answer = await self._request("PUT", f"v1/send/{secrets.token_hex(8)}", body)
        return {event_id: result["error"] for event_id, result in answer["pdus"].items() if "error" in result}

    async def adopt(self, room: str, event_id: str) -> Event:
        """Learns an event and the state before it from the server under test."""
        stored = await self.fetch(event_id)
        answer = await self._request("GET", f"v1/state/{escape(room)}?event_id={escape(event_id)}")
        state = {key: self._learn(known).id for known in answer["pdus"] if (key := key_of(known))}
        return Event(event_id, stored, state)

    def build(self, parents: list[Event], sender: str, key: Key | None, content: Json, auth_at: Event | None = None) -> Event:
        """A state event, or a message if there is no key. It can be fetched from now on, but is not sent."""
        return self.seal(self._draft(parents, sender, key, content, auth_at), parents[0])

    def host(self, room: str, creator: str, levels: Json, further: list[tuple[str, Key, Json]]) -> Event:
        """Makes a public room of version 11 with an id of our choice, and returns its tip."""
        draft: Json = {"type": CREATE[0], "state_key": "", "sender": creator, "content": {"room_version": "11"}}
        tip = self.seal(draft | {"room_id": room, "prev_events": [], "auth_events": [], "depth": 1}, {})
        first = [
            (member(creator), {"membership": "join"}),
            (POWER_LEVELS, levels),
            (JOIN_RULES, {"join_rule": "public"}),
        ]
        for sender, key, content in [(creator, key, content) for key, content in first] + further:
            tip = self.hosted[room] = self.build([tip], sender, key, content)
        return tip

    async def make_join(self, request: web.Request) -> web.Response:
        tip, user = self.hosted[request.match_info["room"]], request.match_info["user"]
        draft = self._draft([tip], user, member(user), {"membership": "join"}, None)
        return web.json_response({"room_version": "11", "event": draft | {"origin_server_ts": self.now_ms()}})

    async def send_join(self, request: web.Request) -> web.Response:
        if self.on_join:
            await self.on_join()
        ids = self.hosted[request.match_info["room"]].state_after().values()
        state, chain = [self.graph.events[it].pdu for it in ids], [it.pdu for it in self.graph.ancestors(ids, "auth_events")]
        return web.json_response({"origin": self.name, "state": state, "auth_chain": chain})

    async def receive(self, request: web.Request) -> web.Response:
        self.edus += (await request.json()).get("edus", [])
        return web.json_response({"pdus": {}})

    def _draft(self, parents: list[Event], sender: str, key: Key | None, content: Json, auth_at: Event | None) -> Json:
        draft: Json = {"type": key[0], "state_key": key[1]} if key else {"type": "m.room.message"}
        draft |= {"sender": sender, "content": content, "room_id": parents[0].pdu["room_id"]}
        state = (auth_at or parents[0]).state_after()
        draft["auth_events"] = [state[it] for it in pdu.auth_keys(draft, self.room_version) if it in state]
        draft["prev_events"] = list(dict.fromkeys(parent.id for parent in parents))
        draft["depth"] = max(parent.pdu["depth"] for parent in parents) + 1
        for parent in parents:
            self.graph.add(parent)
        return draft


@asynccontextmanager
async def listening(peer: Peer) -> AsyncIterator[None]:
    handlers, v1 = _Handlers(peer), "/_matrix/federation/v1"
    app = web.Application(client_max_size=16 << 20)
    app.router.add_get("/_matrix/key/v2/server", handlers.keys)
    app.router.add_put(v1 + "/send/{transaction}", peer.receive)
    app.router.add_get(v1 + "/event/{event}", handlers.event)
    app.router.add_get(v1 + "/event_auth/{room}/{event}", handlers.event_auth)
    app.router.add_post(v1 + "/get_missing_events/{room}", handlers.missing_events)
    app.router.add_get(v1 + "/backfill/{room}", handlers.backfill)
    app.router.add_get(v1 + "/state_ids/{room}", handlers.state_ids)
    app.router.add_get(v1 + "/state/{room}", handlers.state)
    app.router.add_get(v1 + "/make_join/{room}/{user}", peer.make_join)
    app.router.add_put("/_matrix/federation/v2/send_join/{room}/{event}", peer.send_join)
    runner = web.AppRunner(app, shutdown_timeout=1)
    await runner.setup()
    try:
        host, port = peer.name.rsplit(":", 1)
        await web.TCPSite(runner, host, int(port)).start()
        yield
    finally:
        await runner.cleanup()


def key_change(user: str, stream_id: int) -> Json:
    content = {"user_id": user, "device_id": "D", "stream_id": stream_id, "prev_id": []}
    return {"edu_type": "m.device_list_update", "content": content}
