"""A joiner's history has his invite, although a message crossed his join.

Ann (a.test) invites Bob (b.test) to a private room. He joins, and between the two requests of that join Ann says something. No server
fails. Ann speaks again, and Bob scrolls back. His invite must be there. `--control`: Ann speaks only after the join.
"""

import asyncio

from fed import CONTROL, Call, act, has, history, join, main, must_arrive, network, say, state


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        ann, bob = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob")]

        async def cross(call: Call) -> None:
            if call.is_a("b.test", "a.test", "send_join") and not CONTROL:
                await say(ann, room, "crossing")

        net.before.append(cross)
        room = await ann.create_room(preset="private_chat")
        await act(ann, room, "invite", bob)
        invite = (await state(ann, room))["m.room.member", bob.user]["event_id"]
        await join(bob, room, "a.test")
        await must_arrive(bob, room, await say(ann, room, "welcome"))
        for _ in range(5):
            if any(it["event_id"] == invite for it in await history(bob, room)):
                return None
            await asyncio.sleep(1)
        return f"after 5 scrolls Bob's history lacks his invite; `/event` has it: {await has(bob, room, invite)}"


main(case)
