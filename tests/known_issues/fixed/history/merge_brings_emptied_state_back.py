"""Servers agree on a room's current state, also where a merge brings back a value that a purge had emptied.

The topic is "first". Near purges the room, and unblocks it. A moderator on a third server sets the topic to "second", and crosses his own
demotion. Ann joins again through that server. The merge brings "first" back. With --control Ann only leaves, and nothing is purged.
With --hidden the room hides its history, so that the topic is given only as state. With --early the room is created with its topic.
"""

# Also: --hidden
# Also: --early

import sys

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, act, in_room, join, main, must_arrive, network, put, say
from promises.client import eventually

THIRD = "third.test"


async def case() -> str | None:
    async with network(NEAR, FAR, THIRD) as net:
        ann, owner, mod = await net.user(NEAR, "ann"), await net.user(FAR, "owner"), await net.user(THIRD, "mod")
        early = {"topic": "first"} if "--early" in sys.argv else {}
        room = await owner.create_room(**early, power_level_content_override={"users": {owner.user: 100, mod.user: 50}})
        if "--hidden" in sys.argv:
            await put(owner, room, "m.room.history_visibility", {"history_visibility": "joined"})
        if not early:
            await put(owner, room, "m.room.topic", {"topic": "first"})
        await join(mod, room, FAR)
        await join(ann, room, FAR)
        if CONTROL:
            await act(ann, room, "leave")
        else:
            await operate(net, "rooms", "purge", room, "--for-good")
            await operate(net, "rooms", "unblock", room)
        await net.quiet()
        net.cut(FAR, THIRD)
        net.cut(FAR, NEAR)
        await put(mod, room, "m.room.topic", {"topic": "second"})
        await join(ann, room, THIRD)
        await put(owner, room, "m.room.power_levels", {"users": {owner.user: 100}})
        net.heal()
        await must_arrive(owner, room, await say(mod, room, "hello"))
        await must_arrive(ann, room, await say(owner, room, "hello"))
        topics = []

        async def agree() -> bool:
            topics[:] = [await it.must("GET", in_room(room, "state/m.room.topic")) for it in (ann, owner, mod)]
            return topics[0] == topics[1]

        is_agreed = await eventually(agree, 20, 0.2)
        assert topics[1]["topic"] == "first", topics
        return None if is_agreed else f"the topic here, and on the other two: {[it.get('topic') for it in topics]}"


main(case)
