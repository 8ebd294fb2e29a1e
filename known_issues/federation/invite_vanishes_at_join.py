"""An acknowledged invite reaches its invitee and stays, also while another user of that server joins.

cat of c.test joins through a.test, whose transactions reach b.test a moment late. In that moment bob of b.test invites dan of c.test,
and gets 200. Afterwards all links are well, and dan must be invited on c.test as he is on the others.
By default the invite comes before c.test has committed the join, and dan's sync shows it. With `--after` it comes after that.
With `--control` the invite is made before the join begins.
"""

import asyncio
import sys

from fed import CONTROL, act, join, main, membership, network, say, section

AFTER = "--after" in sys.argv


async def case():
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cat = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cat")]
        dan = await net.user("c.test", "dan")
        room = await ann.create_room(power_level_content_override={"invite": 0})
        await join(bob, room, "a.test")
        await net.quiet(0.5)
        invited = asyncio.Event()

        async def invite():
            await act(bob, room, "invite", dan)
            await asyncio.sleep(0.3)
            print("just after the invite, dan's sync lists the room under", await section(dan, room))
            invited.set()

        async def late(call):
            if call.is_a("a.test", "b.test", "send/"):
                await invited.wait()

        async def during(call):
            if call.is_a("c.test", "a.test", "send_join") and not invited.is_set() and not AFTER:
                await invite()

        net.before.append(late), net.after.append(during)
        if CONTROL:
            await invite()
        await join(cat, room, "a.test")
        if not invited.is_set():
            await invite()
        await net.quiet(5)
        seen = [await membership(it, room, dan) for it in (ann, bob, cat)]
        if (listed := await section(dan, room)) != "invite":
            tried = await say(ann, room, "hello"), await net.quiet(1), await section(dan, room)
            return f"dan is {seen} on a, b and c, and his sync lists the room under {listed}; after ann speaks, under {tried[2]}"


main(case)
