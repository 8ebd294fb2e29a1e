"""However often a user joins and leaves, they can read what was said while they were in, and nothing else.

In a room that shows history only to those who are joined, Bob comes and goes 200 times. Ann speaks during each stay, and after it.
With --control he does so 20 times.
"""

from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room, due, stays = await ann.create_room(), [], 20 if CONTROL else 200
        await ann.must("PUT", in_room(room, "state/m.room.history_visibility/"), {"history_visibility": "joined"})
        for _ in range(stays):
            await patiently(bob, "POST", in_room(room, "join"), {})
            due.append(await say(ann, room, "in"))
            await patiently(bob, "POST", in_room(room, "leave"), {})
            await say(ann, room, "out")
        shown, start = [], ""
        while start is not None:
            page = await patiently(bob, "GET", in_room(room, f"messages?dir=f&limit=1000&from={escape(start)}"))
            shown += [it["event_id"] for it in page["chunk"] if "body" in it["content"]]
            start = page.get("end")
        status = (await bob.call("GET", in_room(room, f"event/{escape(due[9])}"))).status
        return [f"Bob pages through {len(shown)} messages, not {stays}"] * (shown != due) + [f"the tenth gets {status}"] * (status != 200)


run(main)
