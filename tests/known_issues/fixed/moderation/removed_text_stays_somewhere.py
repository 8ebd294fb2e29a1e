"""Text that came by any way in, and was removed by any way out, is in no answer, push, transaction, file or new backup.

Each way out has a room, in which each way in plants a random text. A bridge, a push gateway and another server are down meanwhile.
After the removals they return, and everything is read. The server then starts a week later, and makes a backup.
One more room is left alone, and its texts must be found, or the search is blind. With `--control` nothing else is planted.
"""

import asyncio
import json
import os
import secrets
import string
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from aiohttp import web
from bridge_kit import Bridge, Gateway, listening, operate, soon
from fed import CONTROL, in_room, main
from forkcheck.common import escape
from keeping_kit import DAY, clock
from promises import peer
from promises.client import Device, Json, eventually, open_session, request
from promises.cluster import running
from rigs.launch import Cluster, next_address

KEPT, REDACTIONS, PURGES = "kept", ("redaction", "redact"), ("purge-history", "purge", "policy")


@dataclass
class Far(peer.Peer):
    is_down: bool = False

    async def receive(self, request: web.Request) -> web.Response:
        return web.json_response({}, status=503) if self.is_down else await super().receive(request)


@dataclass
class Room:
    """Ann moderates it and Bob reads it. All others write."""

    way_out: str
    id: str
    ann: Device
    far: Far
    texts: dict[str, str] = field(default_factory=dict)
    events: list[str] = field(default_factory=list)

    def mark(self, way_in: str) -> str:
        self.texts[way_in] = "".join(secrets.choice(string.ascii_lowercase) for _ in range(48))
        return self.texts[way_in]

    def text(self, way_in: str) -> Json:
        return {"msgtype": "m.text", "body": self.mark(way_in)}

    async def put(self, user: Device, path: str, content: Json) -> str:
        self.events.append((await user.must("PUT", in_room(self.id, path.format(secrets.token_hex(6))), content))["event_id"])
        return self.events[-1]

    async def plant_own(self, eve: Device, bot: Device) -> None:
        say = "send/m.room.message/{}"
        first = await self.put(eve, say, self.text("a message"))

        def related(kind: str, **more: str) -> Json:
            return {"m.relates_to": {"rel_type": kind, "event_id": first} | more}

        await self.put(eve, say, self.text("a large message") | {"more": secrets.token_hex(25_000)})
        await self.put(eve, say, {"body": "*", "m.new_content": self.text("an edit")} | related("m.replace"))
        await self.put(eve, say, self.text("a reply") | related("m.thread"))
        await self.put(eve, "send/m.reaction/{}", related("m.annotation", key=self.mark("a reaction")))
        await self.put(eve, say + "?sticky_duration_ms=600000", self.text("a sticky event"))
        await self.put(bot, say, self.text("a bridge's message"))
        regret = await self.put(eve, say, {"body": "oops"})
        await self.put(eve, f"redact/{escape(regret)}/{{}}", {"reason": self.mark("a redaction's reason")})
        order = {"delay_ms": 600_000, "content": self.text("a delayed event")}
        name = (await eve.must("PUT", in_room(self.id, f"delayed_event/m.room.message/{self.way_out}"), order))["delay_id"]
        delayed = f"{eve.url}/_matrix/client/v1/delayed_events/{name}"
        await request(eve.session, "POST", f"{delayed}/send", eve.token, {})
        self.events.append((await request(eve.session, "GET", delayed, eve.token)).body["finalised"]["event_id"])
        # A room that goes on keeps its state.
        if self.way_out not in ("purge-history", "policy"):
            await self.put(eve, "state/m.room.topic/", {"topic": self.mark("a topic")})
            for way_in in ("a former name", "a name"):
                await self.put(eve, f"state/m.room.member/{eve.user}", {"membership": "join", "displayname": self.mark(way_in)})

    async def plant_remote(self) -> None:
        far, fay = self.far, f"@fay:{self.far.name}"
        join = await far.join(self.id, fay)
        fetched = far.build([join], fay, None, self.text("a fetched parent"))
        events = [fetched, far.build([fetched], fay, None, self.text("a remote message"))]
        assert not await far.send(events[1:])
        await self.ann.must("POST", in_room(self.id, "ban"), {"user_id": fay})
        events.append(far.build(events[1:], fay, None, self.text("a soft-failed message")))
        await far.send(events[2:])
        self.events += [it.id for it in events]

    async def remove(self, cluster: Cluster, writers: list[str]) -> None:
        if self.way_out == "redaction":
            for event in list(self.events):
                await self.put(self.ann, f"redact/{escape(event)}/{{}}", {})
        elif self.way_out == "redact":
            for user in writers:
                await operate(cluster, "redact", user, "--as", "ann", "--room", self.id, "--for-good")
        elif self.way_out == "policy":
            await self.ann.must("PUT", in_room(self.id, "state/m.room.retention/"), {"max_lifetime": 1})

            async def is_empty() -> bool:
                return not (await self.ann.must("GET", in_room(self.id, "messages?dir=b")))["chunk"]

            assert await eventually(is_empty, 120, 0.5), "the policy purges nothing"
            await self.ann.must("PUT", in_room(self.id, "state/m.room.retention/"), {})
        elif self.way_out in PURGES:
            await operate(cluster, "rooms", self.way_out, self.id, "--for-good", *["--keep-days=0"] * (self.way_out != "purge"))

    async def read(self, user: Device) -> list[Any]:
        paths = ["messages?dir=b&limit=500", "state", "members", "threads"]
        paths += [f"{kind}/{escape(event)}" for kind in ("event", "context", "relations") for event in self.events]
        urls = [f"{user.url}/_matrix/client/{version}{in_room(self.id, path)}" for version in ("v1", "v3") for path in paths]
        fetched = await asyncio.gather(*map(self.far.fetch, self.events), return_exceptions=True)
        return [(await request(user.session, "GET", url, user.token)).body for url in urls] + [str(it) for it in fetched]


def search(rooms: list[Room], place: str, data: bytes) -> list[str]:
    """Compression may break a text up, but hardly each quarter of it."""
    texts = [(room.way_out, way_in, text.encode()) for room in rooms for way_in, text in room.texts.items()]
    found = [(out, way_in) for out, way_in, text in texts if any(text[n : n + 12] in data for n in range(0, 48, 12))]
    assert (KEPT, "a message") in found, f"the search is blind in {place}"
    return [f"{place}: {way_in} after {out}" for out, way_in in found if out != KEPT]


def contents(folder: Path) -> bytes:
    return b"".join((Path(root) / name).read_bytes().strip(b"\0") for root, _, names in os.walk(folder) for name in names)


async def case() -> str | None:
    name = next_address()
    async with (
        listening(Gateway()) as gateway,
        listening(Bridge()) as bridge,
        open_session() as session,
        running(single=True, peers=gateway.peers | {name: f"http://{name}"}) as cluster,
        peer.listening(far := Far(session, name, cluster.urls[0], cluster.name, 11)),
    ):
        node = cluster.nodes["node-1"]
        node.config.write_text(node.config.read_text() + "\n[retention]\nmin_days = 0.00002\n")
        node.restart()
        await cluster.in_order()
        await cluster.listening()
        ann, bob, eve = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob", "eve")]
        bot, rooms = await bridge.add(cluster, session), []
        for way_out in [KEPT] if CONTROL else [*REDACTIONS, *PURGES, KEPT]:
            room = await ann.create_room(visibility="public", power_level_content_override={"users": {ann.user: 100, eve.user: 50}})
            for user in (bob, eve, bot):
                await user.must("POST", in_room(room, "join"), {})
            await far.join(room, f"@gus:{name}")
            rooms.append(Room(way_out, room, ann, far))
        await gateway.serve(bob)
        token = (await bob.sync())["next_batch"]
        gateway.is_down = bridge.is_down = far.is_down = True
        for room in rooms:
            await room.plant_own(eve, bot)
            await room.plant_remote()
        # This fills the caches.
        await bob.sync(token)
        for room in rooms:
            await room.read(bob)
            await room.remove(cluster, [eve.user, bot.user, f"@fay:{name}"])
            await ann.call("PUT", in_room(room.id, f"send/m.room.message/{room.way_out}"), {"body": f"end of {room.way_out}."})
        gateway.is_down = bridge.is_down = far.is_down = False
        ends = [f"end of {room.way_out}." for room in rooms if room.way_out != "purge"]
        places = {"pushes": gateway.taken, "the bridge": bridge.taken, "the other server": far.pdus}
        assert await soon(lambda: all(end in text for text in map(str, places.values()) for end in ends), 120), "sending did not resume"

        wide, everything = (
            escape('{"room":{"include_leave":true,"timeline":{"limit":500}}}'),
            {"timeline_limit": 500, "required_state": {"include": [{}]}},
        )
        places["syncs"] = [
            await bob.must("GET", f"/sync?{it}") for it in ("", f"since={token}", f"filter={wide}", f"filter={wide}&since={token}")
        ]
        places["sliding sync"] = (
            await request(session, "POST", f"{bob.url}/_matrix/client/v4/sync", bob.token, {"lists": {"all": everything}})
        ).body
        places["reads"] = [await room.read(bob) for room in rooms] + [await bob.must("GET", "/publicRooms")]
        places["reads"].append(
            (await request(session, "GET", f"{eve.url}/_matrix/client/unstable/org.matrix.msc4140/delayed_events", eve.token)).body
        )
        faults = [it for place, got in places.items() for it in search(rooms, place, json.dumps(got).encode())]
        await operate(cluster, "accounts", "export", "eve", str(cluster.folder / "export"))
        faults += search(rooms, "an export", contents(cluster.folder / "export"))

        async def is_erased() -> bool:
            node.pause()
            try:
                stored = contents(node.data)
            finally:
                node.resume()
            in_files[:] = search(rooms, "the files", stored)
            return not in_files

        in_files: list[str] = []
        node.stop()
        with clock(7 * DAY):
            node.start()
        await cluster.in_order()
        await eventually(is_erased, 120, 2)
        await operate(cluster, "backup", str(cluster.folder / "backup"))
        return "; ".join(faults + in_files + search(rooms, "a backup", contents(cluster.folder / "backup"))) or None


main(case)
