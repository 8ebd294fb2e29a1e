"""A message that a member may read is served with its content, although its sender has left since. No fault is needed.

In a room whose history is visible from the invite on, Ann (c.test) invites Bob (b.test). Amy (c.test too) says something, and leaves.
Al (a.test) joins and scrolls back, so a.test holds that message without its content. Bob joins and scrolls back.
He must get the text: c.test has it, and has been in the room throughout.
`--control`: Amy stays.
"""

import asyncio

from fed import CONTROL, act, history, join, main, network, put, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        al, bob = await net.user("a.test", "al"), await net.user("b.test", "bob")
        ann, amy = await net.user("c.test", "ann"), await net.user("c.test", "amy")
        room = await ann.create_room(room_version="12")
        await put(ann, room, "m.room.history_visibility", {"history_visibility": "invited"})
        await join(amy, room, "c.test")
        await act(ann, room, "invite", bob)
        said = await say(amy, room, "for Bob")
        if not CONTROL:
            await act(amy, room, "leave")
        await join(al, room, "c.test")
        await history(al, room)
        await join(bob, room, "c.test")
        await net.quiet()
        for _ in range(3):
            found = [it["content"] for it in await history(bob, room) if it["event_id"] == said]
            if found and found[0]:
                return None
            await asyncio.sleep(3)
        return f"Bob's /messages has {found} for Amy's message, which nobody redacted"


main(case)
