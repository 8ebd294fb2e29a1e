"""On /v4/sync, "a whole room that another list has been sent comes without `initial`, and is merged" (docs/sliding-sync.md).

Ann is banned from a room. Her new connection has a list that wants its topic, and gets that. She adds a second list, which wants
the name. She replaces the room if it comes with `initial`, and must then hold both. With `--control` she is not banned.
"""

from admin_kit import NEAR
from fed import CONTROL, act, join, main, network
from promises.client import request


async def case() -> str | None:
    async with network(NEAR) as net:
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await bob.create_room(name="name", topic="topic")
        await join(ann, room, NEAR)
        if not CONTROL:
            await act(bob, room, "ban", ann)
        body, held = {"lists": {}}, set()
        for kind in ("m.room.topic", "m.room.name", "m.room.name"):
            body["lists"][kind[7:]] = {"timeline_limit": 1, "required_state": {"include": [{"type": kind}]}}
            answer = (await request(net.session, "POST", ann.url + "/_matrix/client/v4/sync", ann.token, body)).body
            body["pos"], entry = answer["pos"], answer["rooms"].get(room, {})
            held = (set() if entry.get("initial") else held) | {it["type"] for it in entry.get("required_state", [])}
            assert kind in held
        return None if "m.room.topic" in held else f"the room came again with `initial` and no topic, so the client holds {sorted(held)}"


main(case)
