"""However often a user joins and leaves, threads, bundles and past state cover each stay, and no sync skips one in silence.

In a room that shows history only to those who are joined, Bob comes and goes 200 times. Ann begins a thread during his tenth stay.
With --control he does so 20 times.
"""

from forkcheck.common import escape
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
                await ann.must("PUT", in_room(room, f"state/m.room.member/{ann.user}"), {"membership": "join", "displayname": "then"})
                token = (await bob.must("GET", "/sync"))["next_batch"]
                await ann.must("PUT", in_room(room, f"state/m.room.member/{ann.user}"), {"membership": "join", "displayname": "now"})
                await say(ann, room, "unsynced")
            await patiently(bob, "POST", in_room(room, "leave"), {})
        threads = await request(site.session, "GET", f"{bob.url}/_matrix/client/v1{in_room(room, 'threads')}", bob.token)
        await patiently(bob, "POST", in_room(room, "join"), {})
        members = (await bob.must("GET", in_room(room, f"members?at={token}")))["chunk"]
        only_messages = escape('{"room":{"timeline":{"types":["m.room.message"],"limit":100}}}')
        timeline = (await bob.must("GET", f"/sync?since={token}&filter={only_messages}"))["rooms"]["join"][room]["timeline"]
        faults = {
            "Bob's list lacks the thread, or its bundle": "latest_event" not in str(threads.body["chunk"]),
            "he gets the state of another time": "then" not in [it["content"].get("displayname") for it in members],
            "a sync skips a message": not timeline.get("limited") and "unsynced" not in str(timeline),
        }
        return [fault for fault, shows in faults.items() if shows]


run(main)
