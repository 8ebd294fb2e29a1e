"""An account that is past its quota can still read and delete things (docs/limits.md, "Quota").

Ann sets a pusher and schedules a delayed message. She then sends messages until her quota refuses one. She must still be able to
redact her own message, cancel the delayed one, delete the pusher, forget a room that she has left, and search rooms and people.
With `--control` she sends only one message.
"""

from cases import CONTROL, verdict
from forkcheck.common import escape
from promises.client import Device, open_session, request
from promises.cluster import running
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    async with open_session() as session, running(single=True, peers={"push.test": f"http://{next_address()}"}) as cluster:
        node = cluster.nodes["node-1"]
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 300\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann = await Device.register(session, node.url, "ann")
        room, old = [f"/rooms/{escape(await ann.create_room())}" for _ in range(2)]
        await ann.must("POST", f"{old}/leave", {})
        pusher, data = {"app_id": "a", "pushkey": "k"}, {"url": "https://push.test/_matrix/push/v1/notify"}
        await ann.must(
            "POST",
            "/pushers/set",
            pusher | {"kind": "http", "app_display_name": "a", "device_display_name": "d", "lang": "en", "data": data},
        )
        delayed = await ann.must("PUT", f"{room}/delayed_event/m.room.message/d", {"delay_ms": 600_000, "content": {"body": "later"}})
        event = (await ann.must("PUT", f"{room}/send/m.room.message/first", {"body": "my password"}))["event_id"]
        for n in range(0 if CONTROL else 2000):
            if (await ann.call("PUT", f"{room}/send/m.room.message/{n}", {"body": "x" * 60_000})).status == 403:
                break
        else:
            assert CONTROL, "the quota was not reached"
        asked = {
            "redact": ("PUT", f"v3{room}/redact/{escape(event)}/1", {}),
            "cancel": ("POST", f"v1/delayed_events/{delayed['delay_id']}/cancel", {}),
            "delete the pusher": ("POST", "v3/pushers/set", pusher | {"kind": None}),
            "forget": ("POST", f"v3{old}/forget", {}),
            "search rooms": ("POST", "v3/publicRooms", {}),
            "search people": ("POST", "v3/user_directory/search", {"search_term": "bob"}),
        }
        replies = {
            name: await request(session, method, f"{node.url}/_matrix/client/{path}", ann.token, body)
            for name, (method, path, body) in asked.items()
        }
        statuses = {name: reply.status for name, reply in replies.items()}
        return set(statuses.values()) != {200}, str(statuses)


verdict(main)
