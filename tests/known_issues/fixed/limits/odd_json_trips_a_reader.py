"""What the server has accepted never stops a node, and never makes a reader go on as if it were not there (docs/promises.md).

Clients, and another server in a room of version 5, send valid JSON that `serde_json` cannot parse to everything that stores some. Each
piece has a plain mark beside its odd part. A client's may be refused with 400. Every reader must then answer, and show the mark of
each piece that was taken. `--seed N` draws other pieces, and with `--control` they are all plain.
"""

# Also: --seed 2
# Also: --seed 3

import json
import random
import sys
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

import bridge_kit
from forkcheck.common import escape
from forkcheck.graph import Event
from odd_json import DEHYDRATED, NEARLY_ENDLESS, as_written, crashes, odd_text, odd_value, written
from ops import CONTROL, Site, gateway, in_room, run, say, set_pusher, sites
from promises.client import Device, Json, eventually, sync_path
from promises.peer import Peer, listening
from rigs.launch import next_address

DICE = random.Random(int(sys.argv[sys.argv.index("--seed") + 1]) if "--seed" in sys.argv else 1)
ADMIN, V1 = "/_synapse/admin/v1", "/_matrix/client/v1"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
# `serde_json` fails on an object that starts with this key, and a push makes a key of a tweak's name.
RESERVED = "$serde_json::private::RawValue"
TIMELINES = "sync sliding messages bridge"
Reader = Callable[[], Awaitable[Any]]
# The marks that each reader must show.
due: dict[str, list[str]] = defaultdict(list)


def expect(readers: str, mark: str) -> str:
    for reader in readers.split():
        due[reader].append(mark)
    return mark


def odd() -> Any:
    return 1 if CONTROL else odd_value(DICE)


async def write_as_clients(ann: Device, bob: Device, room: str) -> None:
    own, backup = f"/user/{escape(ann.user)}", {"algorithm": "any", "auth_data": {}}
    version = (await ann.must("POST", "/room_keys/version", backup))["version"]
    identity = ann.identity()["device_keys"]
    dry = identity | {"device_id": "DRY", "keys": {"ed25519:DRY": "key", "curve25519:DRY": "key"}, "dehydrated": True}
    stored = {"device_id": "DRY", "device_data": {"algorithm": "any"}, "device_keys": dry}
    (await as_written(ann, "PUT", DEHYDRATED, json.dumps(stored))).ok("dehydrating")
    pusher = {"kind": "http", "app_id": "odd", "app_display_name": "App", "device_display_name": "Phone", "lang": "en"}
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
    for nth, text in enumerate([r'"\ud83d"', str(NEARLY_ENDLESS), *(odd_text(DICE) for _ in range(6))]):
        piece = {"odd": "ODD", "body": "MARK"}
        data = piece | {"url": "https://push.test/_matrix/push/v1/notify"}
        rule = {"pattern": "never", "actions": [{"set_tweak": "MARK", "value": "ODD"}]}
        doors = [
            (bob, "PUT", "/sendToDevice/m.odd/MARK", {"messages": {ann.user: {"*": piece}}}, "sync sliding dehydrated"),
            (bob, "PUT", "/sendToDevice/m.bridged/MARK", {"messages": {"@relay:tern.test": {"BOT": piece}}}, "bridge"),
            (bob, "PUT", in_room(room, "send/m.room.message/MARK"), piece, f"{TIMELINES} push"),
            (bob, "PUT", in_room(room, "state/m.odd/MARK"), piece, f"{TIMELINES} state admin_state"),
            (ann, "PUT", in_room(room, "send/m.odd/MARK?org.matrix.msc4140.delay=3600000"), piece, "delayed"),
            (ann, "PUT", f"{own}/account_data/MARK", piece, "sync sliding export"),
            (ann, "PUT", f"{own}/rooms/{escape(room)}/tags/MARK", piece, "sync tags export"),
            (ann, "PUT", f"/profile/{escape(ann.user)}/org.example.MARK", {"org.example.MARK": "ODD"}, "profile export"),
            (ann, "PUT", f"/room_keys/keys/{escape(room)}/MARK?version={version}", key | {"session_data": piece}, "backup export"),
            (ann, "PUT", f"/room_keys/version/{version}", backup | {"auth_data": piece}, ""),
            (ann, "PUT", "/pushrules/global/content/MARK", rule, "sync rules export"),
            (ann, "POST", "/pushers/set", pusher | {"pushkey": "MARK", "data": data}, "pushers export"),
            (ann, "POST", "/keys/upload", {"device_keys": identity | {"unsigned": piece}}, ""),
            (ann, "POST", "/keys/upload", {"one_time_keys": {"signed_curve25519:MARK": piece | {"key": "k"}}}, ""),
            (
                ann,
                "POST",
                "/createRoom",
                {"name": "MARK", "creation_content": piece, "initial_state": [{"type": "m.odd", "content": piece}]},
                "sync",
            ),
        ]
        for place, (user, method, path, body, readers) in enumerate(doors):
            mark = f"client{nth}door{place}x"
            reply = await as_written(
                user, method, path.replace("MARK", mark), written(body, "1" if CONTROL else text).replace("MARK", mark)
            )
            if reply.status != 400:
                reply.ok(f"{method} {path} with {text[:80]}")
                expect(readers, mark)


async def write_as_a_server(peer: Peer, ann: Device, room: str, eve: str) -> Event:
    """Returns an event that has an edit and a thread."""
    tip = await peer.join(room, eve)

    async def send(kind: str, key: str | None, content: Json, **more: Any) -> Event:
        nonlocal tip
        draft = peer._draft([tip], eve, None if key is None else (kind, key), content | {"odd": odd()}, None)
        tip = peer.seal(draft | {"type": kind} | more, tip)
        if errors := await peer.send([tip]):
            raise RuntimeError(f"{kind} was refused: {errors}")
        return tip

    async def message(mark: str, readers: str = "", **more: Any) -> Event:
        return await send("m.room.message", None, {"msgtype": "m.text", "body": expect(readers, mark)} | more)

    await send("m.room.name", "", {"name": expect("push sliding_name admin_room admin_rooms summary directory", "farname")})
    await send("m.room.topic", "", {"topic": expect("admin_room admin_state summary upgraded", "fartopic")})
    await send("m.room.member", eve, {"membership": "join", "displayname": expect("push members people", "fareve")})
    await send("m.room.join_rules", "", {"join_rule": "public"})
    await send("m.room.history_visibility", "", {"history_visibility": "shared"})
    await send("m.space.child", "!child:tern.test", {"via": [expect("hierarchy", "farchild")]})
    levels = await ann.must("GET", in_room(room, "state/m.room.power_levels/"))
    await send("m.room.power_levels", "", levels | {"events": {expect("taken_over upgraded", "farlevel"): 7}})
    root = await message("word farroot", f"{TIMELINES} push search notifications threads context")
    thread, edit = ({"m.relates_to": {"rel_type": it, "event_id": root.id}} for it in ("m.thread", "m.replace"))
    await message("farreply", f"{TIMELINES} event threads relations", **thread)
    await message("faredit", f"{TIMELINES} event relations", **edit, **{"m.new_content": {"body": "word farroot", "odd": odd()}})
    await message("farmention", "push highlights", **{"m.mentions": {"user_ids": [ann.user], "odd": odd()}})
    await send(
        "m.reaction", None, {"m.relates_to": {"rel_type": "m.annotation", "event_id": root.id, "key": expect("relations", "farkey")}}
    )
    regretted = await message("regretted")
    await send("m.room.redaction", None, {"reason": expect(TIMELINES, "farreason")}, redacts=regretted.id)
    await message("word farlast", f"{TIMELINES} push search context")
    messages = {ann.user: {"*": {"odd": odd(), "body": expect("sync sliding dehydrated", "farmail")}}}
    await peer.transact(
        [], [{"edu_type": "m.direct_to_device", "content": {"sender": eve, "type": "m.odd", "message_id": "1", "messages": messages}}]
    )
    return root


async def invite_from_afar(peer: Peer, ann: Device, eve: str) -> None:
    room = f"!odd:{peer.name}"
    tip = peer.host(room, eve, {"users": {eve: 100}}, [])
    invite = peer.build([tip], eve, ("m.room.member", ann.user), {"membership": "invite", "odd": odd()})
    content = {"name": expect("sync sliding push bridge", "farinvite"), "odd": odd()}
    shown = [{"type": "m.room.name", "state_key": "", "sender": eve, "content": content}]
    body = {"room_version": "5", "event": invite.pdu, "invite_room_state": shown}
    await peer._request("PUT", f"v2/invite/{escape(room)}/{escape(invite.id)}", body)


def readers_of(site: Site, ann: Device, room: str, root: str) -> dict[str, Reader]:
    def get(path: str, body: Any = None) -> Reader:
        async def read() -> Any:
            return (await as_written(ann, "GET" if body is None else "POST", path, body and json.dumps(body))).ok(path)

        return read

    def do(path: str, body: Any, then: Callable[[Any], str]) -> Reader:
        async def read() -> Any:
            return await get(then(await get(path, body)()))()

        return read

    async def export() -> Any:
        await site.must("accounts", "export", "ann", folder := site.folder / f"export{DICE.random()}")
        return [json.loads(line) for file in folder.glob("*.jsonl") for line in file.read_text().splitlines()]

    extensions = {name: {"enabled": True} for name in ("to_device", "account_data")}
    rooms = {"ranges": [[0, 50]], "timeline_limit": 100, "required_state": [["*", "*"]]}
    v1, user = V1 + in_room(room, ""), escape(ann.user)
    return {
        "sync": get(sync_path(None)),
        "sliding": get(SLIDING, {"lists": {"all": rooms}, "extensions": extensions}),
        "sliding_name": get(
            SLIDING, {"lists": {"spaces": {"ranges": [[0, 50]], "timeline_limit": 0, "filters": {"room_types": ["m.space"]}}}}
        ),
        "messages": get(in_room(room, "messages?dir=b&limit=100")),
        "event": get(in_room(room, f"event/{escape(root)}")),
        "context": get(in_room(room, f"context/{escape(root)}?limit=40")),
        "state": get(in_room(room, "state")),
        "members": get(in_room(room, "joined_members")),
        "threads": get(v1 + "threads"),
        "relations": get(v1 + f"relations/{escape(root)}"),
        "hierarchy": get(v1 + "hierarchy"),
        "summary": get(f"{V1}/room_summary/{escape(room)}"),
        "directory": get("/publicRooms"),
        "people": get("/user_directory/search", {"search_term": "fareve"}),
        "search": get(
            "/search", {"search_categories": {"room_events": {"search_term": "word", "include_state": True, "event_context": {}}}}
        ),
        "notifications": get("/notifications?limit=100"),
        "highlights": get("/notifications?only=highlight"),
        "dehydrated": get(f"{DEHYDRATED}/DRY/events"),
        "delayed": get("/_matrix/client/unstable/org.matrix.msc4140/delayed_events"),
        "tags": get(f"/user/{user}/rooms/{escape(room)}/tags"),
        "profile": get(f"/profile/{user}"),
        "backup": do("/room_keys/version", None, lambda it: f"/room_keys/keys?version={it['version']}"),
        "rules": get("/pushrules/"),
        "pushers": get("/pushers"),
        "keys": get("/keys/query", {"device_keys": {ann.user: []}}),
        "claims": get("/keys/claim", {"one_time_keys": {ann.user: {ann.id: "signed_curve25519"}}}),
        "admin_rooms": get(f"{ADMIN}/rooms"),
        "admin_room": get(f"{ADMIN}/rooms/{escape(room)}"),
        "admin_state": get(ADMIN + in_room(room, "state")),
        "admin_media": get(f"{ADMIN}/room/{escape(room)}/media"),
        "admin_report": do(in_room(room, f"report/{escape(root)}"), {"reason": "odd"}, lambda _: f"{ADMIN}/event_reports/1"),
        "export": export,
        "taken_over": do(
            ADMIN + in_room(room, "make_room_admin"), {"user_id": "@cy:tern.test"}, lambda _: in_room(room, "state/m.room.power_levels/")
        ),
        "upgraded": do(in_room(room, "upgrade"), {"new_version": "11"}, lambda it: in_room(it["replacement_room"], "state")),
    }


async def read(name: str, reader: Reader) -> list[str]:
    """Pushes, bridges and indexes follow in their own time."""
    missing = []

    async def shows_all() -> bool:
        shown = json.dumps(await reader())
        missing[:] = [mark for mark in due[name] if mark not in shown]
        return not missing

    try:
        await eventually(shows_all, 30 if name in ("push", "bridge", "search", "people", "directory") else 0, 0.2)
    except RuntimeError as error:
        return [f"{name} failed: {error}"]
    return [f"{name} lacks {', '.join(missing)}"] * bool(missing)


async def main() -> list[str]:
    async with sites() as (site,), gateway(site) as pushes, bridge_kit.listening(bridge_kit.Bridge()) as bridge:
        site.add("node-1")
        peer = Peer(site.session, next_address(), site.urls[0], site.name, 5)
        site.peers[peer.name], eve = f"http://{peer.name}", f"@eve:{peer.name}"
        async with listening(peer):
            await site.launch()
            ann, bob, _ = [await site.user(name) for name in ("ann", "bob", "cy")]
            await site.must("accounts", "make-admin", "ann")
            bot = await bridge.add(site, site.session, {"receive_ephemeral": True, "org.matrix.msc3202": True}, rooms=".*")
            assert (await bot.call("PUT", "/devices/BOT", {})).status == 201
            levels = {"users": {ann.user: 100, bob.user: 100, eve: 100}}
            room = await bob.create_room(
                room_version="5", visibility="public", creation_content={"type": "m.space"}, power_level_content_override=levels
            )
            await ann.must("POST", in_room(room, "join"), {})
            await set_pusher(ann)
            try:
                await write_as_clients(ann, bob, room)
                root = await write_as_a_server(peer, ann, room, eve)
                await invite_from_afar(peer, ann, eve)
                await ann.must(
                    "PUT", "/pushrules/global/content/last", {"pattern": "afterwards", "actions": ["notify", {"set_tweak": RESERVED}]}
                )
                await say(bob, room, expect(f"{TIMELINES} push", "afterwards"))
            except Exception:
                if faults := crashes(site):
                    return faults
                raise

            async def pushed() -> Any:
                return pushes

            async def bridged() -> Any:
                return bridge.taken

            expect("admin_report", "farroot")
            readers, faults = {"push": pushed, "bridge": bridged} | readers_of(site, ann, room, root.id), []
            assert due.keys() <= readers.keys()
            for name, reader in readers.items():
                faults += await read(name, reader) if site.is_running("node-1") else []
            return crashes(site) + faults


run(main)
