"""Nothing that a server writes after it was denied notifies our users.

Near denies bad.test. Mal of that server speaks, and the owner, on a third server, replies. The fault is that Mal's message
counts as unread for Ann beside the reply. With `--control` he says nothing.
"""

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, join, main, must_arrive, network, say

BAD = "bad.test"


async def case() -> str | None:
    async def unread() -> int:
        return (await ann.must("GET", "/sync"))["rooms"]["join"][room]["unread_notifications"]["notification_count"]

    async with network(NEAR, FAR, BAD) as net:
        ann, owner, mal = await net.user(NEAR, "ann"), await net.user(FAR, "owner"), await net.user(BAD, "mal")
        room = await owner.create_room()
        await join(ann, room, FAR)
        await join(mal, room, FAR)
        await must_arrive(ann, room, await say(mal, room, "early"))
        await operate(net, "servers", "deny", BAD)
        before = await unread()
        if not CONTROL:
            await must_arrive(owner, room, await say(mal, room, "spam"))
        await must_arrive(ann, room, await say(owner, room, "hello"))
        more = await unread() - before
        assert more >= 1
        return f"{more} more messages are unread, of which one is the owner's" if more > 1 else None


main(case)
