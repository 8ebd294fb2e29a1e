"""Messages that follow a change of history visibility are hidden by it, although that change had to wait for its key.

Bob (b.test) and Dan (d.test), a moderator, are in Ann's room (a.test). While b.test cannot fetch d.test's key (404), Dan sets the history
to `joined`, and Ann says a secret. The key comes back, and b.test shows the new setting. Only then Bea (b.test) joins. She must not get
the secret. `--opens`: the history was `joined`, Dan sets it to `shared`, and Bea must get the message. `--control`: the key can always be
fetched.
"""

import sys

from fed import CONTROL, Call, history, join, main, must_arrive, network, put, say

VISIBILITY = "m.room.history_visibility"
OPENS = "--opens" in sys.argv


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, amy, bea, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "amy", "bea", "bob", "dan")]

        async def lacks_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") and not CONTROL else None

        net.before.append(lacks_key)
        room = await ann.create_room(preset="public_chat", power_level_content_override={"users": {ann.user: 100, dan.user: 100}})
        if OPENS:
            await put(ann, room, VISIBILITY, {"history_visibility": "joined"})
        await join(bob, room, "a.test")
        await join(dan, room, "a.test")
        setting = await put(dan, room, VISIBILITY, {"history_visibility": "shared" if OPENS else "joined"})
        await must_arrive(ann, room, setting)
        await must_arrive(bob, room, secret := await say(ann, room, "secret"))
        net.before.clear()
        await must_arrive(bob, room, await say(dan, room, "back"))
        await must_arrive(bob, room, setting)
        for user in (amy, bea):
            await join(user, room, "a.test")
        if any(it["event_id"] == secret for it in await history(amy, room)) != OPENS:
            raise RuntimeError("a.test does not follow the setting either")
        is_read = any(it["event_id"] == secret for it in await history(bea, room))
        if is_read == OPENS:
            return None
        return f"Bea, who joined later, {'reads' if is_read else 'cannot read'} the message, unlike a joiner on a.test"


main(case)
