"""A redaction that crossed our rejoin reaches a device, although its sender said something after it.

Ann (a.test), Bob (b.test) and Cy (c.test) share a room. Cy says something, and Bob leaves. c.test is cut off. Cy redacts that
and says something else. Ann talks, Bob rejoins, and his device syncs and scrolls back to the start. The link heals, and Ann speaks.
The text must be erased, and the device be told.
`--control`: Cy says nothing after the redaction.
"""

import asyncio

from fed import CONTROL, act, history, in_room, join, main, must_arrive, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cy = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy")]
        room = await ann.create_room()
        await join(cy, room, "a.test")
        await join(bob, room, "a.test")
        await net.quiet()
        await must_arrive(bob, room, slip := await say(cy, room, "my password"))
        await act(bob, room, "leave")
        await net.quiet()
        net.cut("a.test", "c.test")
        net.cut("b.test", "c.test")
        redaction = last = (await cy.must("PUT", in_room(room, f"redact/{escape(slip)}/1"), {}))["event_id"]
        if not CONTROL:
            last = await say(cy, room, "oops")
        for number in range(5):
            await say(ann, room, str(number))
        await join(bob, room, "a.test")
        await history(bob, room)
        token = (await bob.sync())["next_batch"]
        net.heal()
        await must_arrive(bob, room, last)
        await must_arrive(bob, room, await say(ann, room, "later"))
        await asyncio.sleep(15)
        timeline = (await bob.sync(token))["rooms"]["join"][room]["timeline"]
        is_told = timeline.get("limited") or any(it["event_id"] == redaction for it in timeline["events"])
        content = (await bob.must("GET", in_room(room, f"event/{escape(slip)}")))["content"]
        return None if is_told and not content else f"the device is told: {bool(is_told)}, and /event gives {content}"


main(case)
