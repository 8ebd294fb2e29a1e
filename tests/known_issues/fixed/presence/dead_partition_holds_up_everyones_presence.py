"""A partition that has stopped holds up only the users who need it (promises.md).

Another server tells of 200 users who have a room there, and then of five friends who have not. With `--control` no partition stops.
"""

import asyncio

from cases import CONTROL, run
from ops import in_room, say
from promises.cluster import PARTITIONS, partition_of
from promises.peer import Peer, listening
from rigs.launch import next_address
from screens import Screen, present, stores_of_first_partition


async def case() -> str | None:
    name = next_address()
    async with present(
        "log-1", *(f"store-{n}" for n in range(1, 7)), "sync-1", partitions=PARTITIONS, peers={name: f"http://{name}"}
    ) as site:
        stores, stopped = await stores_of_first_partition(site)
        names = (it for n in range(5000) if partition_of(f"@{(it := f'u{n}')}:{site.name}") not in stopped)
        maker, bob = [await site.user(next(names)) for _ in range(2)]

        async def room_on(partitions: set[int]) -> str:
            while partition_of(room := await maker.create_room(room_version="11")) not in partitions:
                pass
            return room

        lost, room = await room_on({0}), await room_on(set(range(PARTITIONS)) - stopped)
        await bob.must("POST", in_room(room, "join"), {})
        crowd, friends = ([f"@{kind}{n}:{name}" for n in range(many)] for kind, many in (("crowd", 200), ("friend", 5)))
        async with listening(peer := Peer(site.session, name, site.urls[0], site.name, 11)):
            for user in crowd + friends:
                await peer.join(lost if user in crowd else room, user)
            await (bobs := Screen(bob).start()).must_show(bob.user, presence="online")
            for store in [] if CONTROL else stores:
                store.kill()
            await say(bob, room, "my room works")
            updates = [{"user_id": it, "presence": "online", "last_active_ago": 0} for it in crowd + friends]
            await peer.transact([], [{"edu_type": "m.presence", "content": {"push": updates[at : at + 50]}} for at in range(0, 205, 50)])
            shown = await asyncio.gather(*(bobs.comes_to_show(it, 20, presence="online") for it in friends))
        return None if all(shown) else f"after 20 s he is shown {sum(shown)} of his five friends"


run(case)
