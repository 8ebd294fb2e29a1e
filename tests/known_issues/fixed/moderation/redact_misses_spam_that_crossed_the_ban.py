"""Redacting all of a user reaches other servers, and what stays is listed (docs/moderation.md).

Rex and Bob are on another server. Rex's last message crosses our admin's ban, so we hold it soft-failed while Bob
sees it. The admin redacts all of Rex. Bob's copy must lose its text, or the task must name it as a failure.
With `--control` the message arrives before the ban.
"""

from admin_kit import FAR, NEAR, new_admin, redact_all
from fed import CONTROL, act, in_room, join, main, must_arrive, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        admin, rex, bob = await new_admin(net), await net.user(FAR, "rex"), await net.user(FAR, "bob")
        room = await admin.create_room()
        await join(bob, room, NEAR)
        await join(rex, room, NEAR)
        await must_arrive(admin, room, await say(rex, room, "spam"))
        if not CONTROL:
            net.cut(NEAR, FAR)
        last = await say(rex, room, "more spam")
        if CONTROL:
            await must_arrive(admin, room, last)
        await act(admin, room, "ban", rex)
        net.heal()
        await must_arrive(admin, room, await say(bob, room, "enough"))
        listed = await redact_all(admin, rex)
        await must_arrive(bob, room, await say(admin, room, "all tidy"))
        content = (await bob.must("GET", in_room(room, f"event/{escape(last)}")))["content"]
        return "the other server still shows the message, and no failure is named" if content and last not in listed else None


main(case)
