"""After a forced recovery, a split that a power cut had interrupted ends with a child that serves, although a store stays down.

One of the other stores hears only after the split that all partitions agree with the log. With --control no split is begun.
"""

from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions, site.environment["FAILPOINTS"] = 2, "split.before_commit=panic"
        await site.launch("log-1", *(stores := ["store-1", "store-2", "store-3"]), "sync-1")
        ann = await site.user("ann")
        rooms = [await ann.create_room() for _ in range(8)]

        async def has_one_died() -> bool:
            return not all(map(site.is_running, stores))

        if not CONTROL:
            await site.must("split", "partition-0")
            assert await eventually(has_one_died, 60, 0.1)
        site.kill()
        del site.environment["FAILPOINTS"]
        site.start("log-1", "store-2", "sync-1")
        site.nodes["store-3"].start(FAILPOINTS="doubts.late=30*return")

        async def waits() -> bool:
            return "waiting for store-1" in (await site.admin("status"))[1]

        async def is_forced() -> bool:
            return (await site.admin("force-recovery", "--accept-lost-writes"))[0] == 0

        async def all_are_led() -> bool:
            groups = (await site.groups()).values()
            return len(groups) == (3 if CONTROL else 4) and all(it.leader for it in groups)

        assert await eventually(waits, 60, 0.5) and await eventually(is_forced, 120, 1)
        if not await eventually(all_are_led, 40, 0.5):
            return [f"a partition has no leader: {(await site.status())['problems']}"]
        for room in rooms:
            await say(ann, room, "hello")
        return []


run(main)
