"""A timeline has as many events as its limit asks for, if the user may see that many.

In a room whose history is for joined members, Ann writes ten messages, leaves, and comes back after 30 of Bob's. Her initial
sync must have ten events. With `--control` the history is shared.
"""

from common import CONTROL, run, say, serving, set_state, sync, timeline
from promises.client import Device


async def case(session):
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await set_state(bob, room, "m.room.history_visibility", {"history_visibility": "shared" if CONTROL else "joined"})
        await ann.must("POST", f"/join/{room}", {})
        for _ in range(10):
            await say(ann, room)
        await ann.must("POST", f"/rooms/{room}/leave", {})
        for _ in range(30):
            await say(bob, room)
        await ann.must("POST", f"/join/{room}", {})
        count = len(timeline(await sync(ann), room))
        return None if count == 10 else f"her timeline has {count} of 10 events"


run(case)
