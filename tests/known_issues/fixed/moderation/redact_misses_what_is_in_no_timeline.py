"""`redact` takes a user's messages and member events, and lists what stays.

A spammer writes in a room of another server, and 150 messages follow. Our admin, who is a moderator there, joins and has all
that the spammer sent redacted. The spam must be redacted or listed, and not be served whole when the admin pages back.

--knock: the spammer is ours, and the spam is the reason of a knock on that room, which we are not in.
--control: the admin pages back before redacting, or with --knock is in the room from the start.
"""

# Also: --knock

import sys

from admin_kit import FAR, NEAR, new_admin, redact_all
from fed import CONTROL, history, join, main, network, say
from forkcheck.common import escape

KNOCKS = "--knock" in sys.argv


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        admin, bob, spammer = await new_admin(net), await net.user(FAR, "bob"), await net.user(NEAR if KNOCKS else FAR, "spammer")
        rules = [{"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "knock" if KNOCKS else "public"}}]
        levels = {"users": {bob.user: 100, admin.user: 100}}
        room = await bob.create_room(initial_state=rules, power_level_content_override=levels, invite=[admin.user] * CONTROL)
        if KNOCKS:
            if CONTROL:
                await join(admin, room, FAR)
            await spammer.must("POST", f"/knock/{escape(room)}?via={FAR}", {"reason": "buy now"})
        else:
            await join(spammer, room, FAR)
            await say(spammer, room, "buy now")
            for _ in range(150):
                await say(bob, room, "chat")
            await join(admin, room, FAR)
            if CONTROL:
                await history(admin, room)
        await net.quiet()
        listed = await redact_all(admin, spammer)
        await net.quiet()
        left = [it for it in await history(bob if KNOCKS else admin, room) if "buy now" in it["content"].values()]
        return left and not listed and "the task is complete and lists nothing, but the spam is served whole"


main(case)
