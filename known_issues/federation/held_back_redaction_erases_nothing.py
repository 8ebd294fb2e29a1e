"""A redaction from a healthy server erases what we hold, although whoever had set the history's visibility is gone.

Bob (b.test) gets a message in Ann's room (a.test), and leaves. Dan (d.test), a moderator, joins and makes the history `world_readable`,
and d.test is shut down for good. Ann redacts the message. Bob rejoins and scrolls back. He must not get the text. `--control`: d.test
stays up.
"""

from fed import CONTROL, Call, act, history, in_room, join, main, membership, must_arrive, network, put, say
from forkcheck.common import escape
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "dan")]

        async def is_gone(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") and not CONTROL else None

        async def has_left() -> bool:
            return await membership(ann, room, bob) == "leave"

        async def is_erased() -> bool:
            return all(it["content"].get("body") != "bad" for it in await history(bob, room))

        net.before.append(is_gone)
        room = await ann.create_room(preset="public_chat", power_level_content_override={"users": {ann.user: 100, dan.user: 100}})
        await join(bob, room, "a.test")
        await must_arrive(bob, room, bad := await say(ann, room, "bad"))
        await act(bob, room, "leave")
        assert await eventually(has_left, 20), "a.test never hears of the leave"
        await join(dan, room, "a.test")
        await must_arrive(ann, room, await put(dan, room, "m.room.history_visibility", {"history_visibility": "world_readable"}))
        await ann.must("PUT", in_room(room, f"redact/{escape(bad)}/1"), {})
        await say(ann, room, "that is gone")
        await join(bob, room, "a.test")
        return None if await eventually(is_erased, 10, 1) else "after 10 s of scrolling Bob still gets the text that Ann redacted"


main(case)
