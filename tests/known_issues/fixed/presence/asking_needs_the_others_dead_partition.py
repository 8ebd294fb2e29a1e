"""A partition that is down holds up only the presence that comes through its own rooms (presence.md).

Bob asks about Ann, with whom he shares a room that is up. She has another that is down. With `--control` no partition stops.
"""

from cases import CONTROL, run
from forkcheck.common import escape
from ops import in_room
from promises.client import eventually
from promises.cluster import PARTITIONS, partition_of
from screens import present, set_status, stores_of_first_partition


async def case() -> str | None:
    async with present("log-1", *(f"store-{n}" for n in range(1, 7)), "sync-1", partitions=PARTITIONS) as site:
        stores, stopped = await stores_of_first_partition(site)
        names = (it for n in range(5000) if partition_of(f"@{(it := f'u{n}')}:{site.name}") not in stopped)
        bob, ann, stranger = [await site.user(next(names)) for _ in range(3)]
        for partitions in {0}, set(range(PARTITIONS)) - stopped:
            while partition_of(room := await ann.create_room()) not in partitions:
                pass
        await bob.insist("POST", in_room(room, "join"), {})
        await set_status(ann, "online", "hi")
        for store in [] if CONTROL else stores:
            store.kill()
        path = f"/presence/{escape(ann.user)}/status"

        async def is_answered() -> bool:
            return (await bob.call("GET", path, patience=3)).status == 200

        if not await eventually(is_answered, 60):
            return "Bob gets no answer"
        return "a stranger is answered" if (await stranger.call("GET", path)).status == 200 else None


run(case)
