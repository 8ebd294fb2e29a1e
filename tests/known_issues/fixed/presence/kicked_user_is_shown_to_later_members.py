"""Only those who are joined with a user in a room see their presence (presence.md).

Ann is offline with a status message, and is in two rooms. The partition of one stops. She is kicked from the other, which a stranger then
joins. With `--control` no partition stops.
"""

import asyncio

from cases import CONTROL, run
from ops import in_room
from promises.cluster import PARTITIONS, partition_of
from screens import Screen, present, set_status, stores_of_first_partition


async def case() -> str | None:
    async with present("log-1", *(f"store-{n}" for n in range(1, 7)), "sync-1", partitions=PARTITIONS) as site:
        stores, stopped = await stores_of_first_partition(site)
        names = (it for n in range(5000) if partition_of(f"@{(it := f'u{n}')}:{site.name}") not in stopped)
        maker, bob, ann, stranger = [await site.user(next(names)) for _ in range(4)]

        async def room_on(partitions: set[int]) -> str:
            while partition_of(room := await maker.create_room(room_version="11")) not in partitions:
                pass
            return room

        lost, room = await room_on({0}), await room_on(set(range(PARTITIONS)) - stopped)
        for user, where in (ann, lost), (ann, room), (bob, room):
            await user.must("POST", in_room(where, "join"), {})
        await set_status(ann, "offline", "in hospital")
        await Screen(bob).start().must_show(ann.user, status_msg="in hospital")
        await maker.must("PUT", in_room(room, "state/m.room.power_levels"), {"users": {maker.user: 100, bob.user: 100}})
        for store in [] if CONTROL else stores:
            store.kill()
        await asyncio.sleep(6)
        await bob.insist("POST", in_room(room, "kick"), {"user_id": ann.user})
        await asyncio.sleep(10)
        await stranger.insist("POST", in_room(room, "join"), {})
        await (his := Screen(stranger).start()).must_show(bob.user, presence="online")
        return f"the stranger is shown {his.shown[ann.user]}" if "status_msg" in his.shown.get(ann.user, {}) else None


run(case)
