"""A user whom the other server has just taken in is not refused as unheard (docs/federation.md).

a.test's transactions get 503 for a minute, in which Ann kicks Bob of b.test. b.test asks, and rightly refuses Bob. Ben of b.test then
joins, the link heals, and both servers have Ben as a member. His message must be taken, and the one that he schedules sent.
With `--control` Bob is not kicked.
"""

import asyncio

from fed import CONTROL, Call, act, history, in_room, join, main, membership, must_arrive, network, say


async def case() -> str | None:
    async def busy(call: Call) -> int | None:
        return 503 if call.is_a("a.test", "b.test", "send/") else None

    async with network("a.test", "b.test") as net:
        ann, bob, ben = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "ben")]
        await join(bob, room := await ann.create_room(), "a.test")
        net.before.append(busy)
        if not CONTROL:
            await act(ann, room, "kick", bob)
        await asyncio.sleep(64)
        await join(ben, room, "a.test")
        net.before.clear()
        await must_arrive(ben, room, await say(ann, room, "welcome"))
        await net.quiet()
        assert await membership(ann, room, ben) == await membership(ben, room, ben) == "join"
        await ben.must("PUT", in_room(room, "delayed_event/m.room.message/1"), {"delay_ms": 1000, "content": {"body": "later"}})
        reply = await ben.call("PUT", in_room(room, "send/m.room.message/2"), {"body": "hello"})
        await asyncio.sleep(5 if reply.status == 200 else 75)
        was_sent = any(it["content"].get("body") == "later" for it in await history(ben, room))
        if reply.status != 200 or not was_sent:
            return f"Ben is joined on both servers, and his message gets {reply}. The scheduled one was ever sent: {was_sent}"


main(case)
