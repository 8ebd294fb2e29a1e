"""A purge deletes a room's messages, and empties those that were on their way. "What precedes a later join is fetched" (docs/retention.md).

The link to Bob's server is down while our admin deletes a room, without blocking it. Bob writes afterwards. The link comes
back, and Ann joins again. She must be able to read what Bob wrote after the purge had ended.

With `--control` the link comes back before Bob writes.
"""

import asyncio

from admin_kit import FAR, NEAR, api, new_admin
from fed import CONTROL, history, join, main, must_arrive, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        admin, ann, bob = await new_admin(net), await net.user(NEAR, "ann"), await net.user(FAR, "bob")
        room, other = await bob.create_room(), await bob.create_room()
        for it in room, other:
            await join(ann, it, FAR)

        async def heal() -> None:
            net.heal()
            await must_arrive(ann, other, await say(bob, other, "back"))
            await must_arrive(bob, other, await say(ann, other, "back"))
            await net.quiet()

        await net.quiet()
        net.cut(NEAR, FAR)
        await api(admin, "DELETE", f"/v1/rooms/{escape(room)}", {"purge": True, "block": False})
        await asyncio.sleep(2)
        if CONTROL:
            await heal()
        message = await say(bob, room, "after the purge")
        await heal()
        await join(ann, room, FAR)
        await must_arrive(ann, room, await say(bob, room, "welcome"))
        [content] = [it["content"] for it in await history(ann, room) if it["event_id"] == message]
        return None if "body" in content else f"a message that was written after the purge has the content {content}"


main(case)
