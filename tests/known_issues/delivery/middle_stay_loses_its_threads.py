"""However often a user joins and leaves, the list of threads has those of each stay.

In a room that shows history only to those who are joined, Bob comes and goes 200 times. Ann begins a thread during his tenth stay.
With --control he does so 20 times.
"""

from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        bob, ann = await site.user("bob"), await site.user("ann")
        room = await ann.create_room()
        await ann.must("PUT", in_room(room, "state/m.room.history_visibility/"), {"history_visibility": "joined"})
        for stay in range(20 if CONTROL else 200):
            await patiently(bob, "POST", in_room(room, "join"), {})
            if stay == 9:
                thread = {"rel_type": "m.thread", "event_id": await say(ann, room, "a root")}
                await ann.must("PUT", in_room(room, "send/m.room.message/1"), {"msgtype": "m.text", "body": "more", "m.relates_to": thread})
            await patiently(bob, "POST", in_room(room, "leave"), {})
        threads = await request(site.session, "GET", f"{bob.url}/_matrix/client/v1{in_room(room, 'threads')}", bob.token)
        return ["Bob's list lacks the thread"] * (not threads.body["chunk"])


run(main)
