"""A member's messages are taken, and sent later, while another server only puts off our transactions.

Bob of b.test joins Ann's room. a.test then answers transactions with 503, and all else as usual. Beth of b.test joins and schedules
a message, and Bob leaves. A minute after his join, a.test takes transactions again, and has Beth as a member.

The fault is that her messages get 403 even then, or that the scheduled one is never sent. With `--control` Bob stays.
"""

import asyncio

from fed import CONTROL, Call, act, history, in_room, join, main, membership, network
from promises.client import eventually


async def case() -> str | None:
    async def busy(call: Call) -> int | None:
        return 503 if call.is_a("b.test", "a.test", "send/") else None

    async def is_member() -> bool:
        return await membership(ann, room, beth) == "join"

    async def is_sent() -> bool:
        return any(it["content"].get("body") == "later" for it in await history(beth, room))

    async with network("a.test", "b.test") as net:
        ann, bob, beth = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "beth")]
        room = await ann.create_room()
        await join(bob, room, "a.test")
        net.before.append(busy)
        await join(beth, room, "a.test")
        await beth.must("PUT", in_room(room, "delayed_event/m.room.message/1"), {"delay_ms": 68_000, "content": {"body": "later"}})
        if not CONTROL:
            await act(bob, room, "leave")
        await asyncio.sleep(65)
        net.before.clear()
        assert await eventually(is_member, 45, 0.5), "her join has not been sent"
        reply = await beth.call("PUT", in_room(room, "send/m.room.message/2"), {"body": "hello"})
        if not (was_sent := await eventually(is_sent, 8, 0.5)) or reply.status != 200:
            return f"Beth is joined on both servers, and her message gets {reply}. The scheduled one was sent: {was_sent}"


main(case)
