"""History is listed in order although a server that is gone once spoke on one side of a fork.

Ann (a.test), Cy (c.test) and Dan (d.test) share a room. c.test is cut off for a moment, in which Cy says something, and Ann asks and
Dan answers. The link heals and Ann speaks. d.test is shut down for good. Bob (b.test) joins and scrolls back. His `/messages` must
have Ann's messages in their order.
`--control`: Cy says nothing.
"""

from fed import CONTROL, Call, history, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        ann, bob, cy, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy", "dan")]
        room = await ann.create_room()
        await join(dan, room, "a.test")
        await join(cy, room, "a.test")
        await must_arrive(cy, room, await say(ann, room, "early"))
        net.cut("a.test", "c.test")
        net.cut("d.test", "c.test")
        aside = None if CONTROL else await say(cy, room, "aside")
        await must_arrive(dan, room, await say(ann, room, "question"))
        await must_arrive(ann, room, await say(dan, room, "answer"))
        net.heal()
        if aside:
            await must_arrive(ann, room, aside)
        await must_arrive(cy, room, await say(ann, room, "merged"))

        async def is_gone(call: Call) -> int | None:
            return 404 if call.target == "d.test" else None

        net.before.append(is_gone)
        await join(bob, room, "a.test")
        await history(bob, room)
        listed = [it["content"].get("body", it["type"]) for it in await history(bob, room)]
        anns = ["early", "question", "merged"]
        return None if [it for it in listed if it in anns] == anns else f"Bob's /messages, oldest first: {listed}"


main(case)
