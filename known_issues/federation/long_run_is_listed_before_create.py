"""History that backfill passed over in a key outage is listed in its place, however much of it there is.

Dan (d.test) says 150 things in a row in Ann's room (a.test). Bob (b.test) joins and scrolls back once while b.test cannot fetch
d.test's key. The key comes back, and he scrolls back until he has all. His `/messages` must have the messages in the order in which
they were said, after the room's creation.
`--control`: the key can always be fetched.
"""

import asyncio

from fed import CONTROL, Call, history, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "dan")]
        room = await ann.create_room()
        await join(dan, room, "a.test")
        turns = [ann, *[dan] * 150, ann]
        said = []
        for number, user in enumerate(turns):
            said.append(await say(user, room, str(number)))
            await must_arrive(ann if user is dan else dan, room, said[-1])

        async def has_no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") and not CONTROL else None

        net.before.append(has_no_key)
        await join(bob, room, "a.test")
        await history(bob, room)
        net.before.clear()
        await must_arrive(bob, room, await say(dan, room, "back"))
        for _ in range(30):
            if {it["event_id"] for it in await history(bob, room)}.issuperset(said):
                break
            await asyncio.sleep(1)
        events = await history(bob, room)
        if [it["event_id"] for it in events if it["event_id"] in said] == said and events[0]["type"] == "m.room.create":
            return None
        listed = [it["content"].get("body", it["type"]) for it in events]
        early = listed[: listed.index("m.room.create")]
        held = sum(it["event_id"] in said for it in events)
        return f"Bob has {held} of {len(said)} messages, and {len(early)} of them before the room's creation"


main(case)
