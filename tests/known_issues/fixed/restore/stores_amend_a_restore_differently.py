"""All copies of a partition hold the same after a restore, also if a forcing has lost part of its moment (backup.md).

1. Four stores, four partitions. Eight users, two in each. The stores' folders are copied.
2. One user logs in on another device. A backup is taken. All eight log out.
3. The stores return to their copies, and recovery is forced. Then the backup is restored on every node.

Every store must keep the logouts, also the one that lacks the partition with that login.

With --control a user of every partition logs in at step 2, so that every store sees that the forcing lost some of
the moment.
"""

import xxhash
from door_kit import status_of
from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from promises.client import eventually


def partition(name: str) -> int:
    return (xxhash.xxh3_64_intdigest(f"@{name}:tern.test".encode()) >> 32) % 4


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        stores = [f"store-{n}" for n in range(1, 5)]
        await site.launch("log-1", *stores, "sync-1")
        names = [[it for n in range(99) if partition(it := f"u{n}") == p][:2] for p in range(4)]
        users = [await site.user(it) for pair in names for it in pair]
        await archived(site)
        await site.stop(*stores)
        site.copy_disks(*stores)
        site.start(*stores)
        await site.in_order()
        for user in users[:: 2 if CONTROL else 8]:
            await user.another()
        await site.must("backup", site.folder / "backup")
        for user in users:
            await user.must("POST", "/logout", {})
        await archived(site)

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        site.kill(*stores)
        site.roll_back(*stores)
        site.start(*stores)
        assert await eventually(is_lost, 120, 0.5)
        await site.must("force-recovery", "--accept-lost-writes")
        await archived(site)
        await site.stop()
        site.wipe(*site.keepers)
        said = {it: await site.must("restore", site.folder / "backup", "--take-over", on=it) for it in site.keepers}
        site.start()
        await site.in_order()
        got = [await status_of(site, it.token) for it in users]
        faults = [f"{it} keeps no logout" for it in stores if "sessions" not in said[it]]
        return faults + [f"the tokens that were logged out get {got}"] * (set(got) != {401})


run(main)
