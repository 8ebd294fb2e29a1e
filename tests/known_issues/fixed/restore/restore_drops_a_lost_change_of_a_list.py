"""The takedowns of a history that a forcing has left hold after a restore (backup.md), also if the cluster has
changed the same list since.

1. Bridges `one` and `two` are added. The store's folder is copied. Ann registers, and a backup is taken.
2. `one` is removed, and bad.test is denied. The store returns to its copy, and recovery is forced.
3. `two` is removed, and worse.test is denied. The backup is restored.

Both bridges must be out, and both servers denied. With --control step 3 only restores, and only step 2 is judged.
"""

from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from promises.client import eventually
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("log-1", "store-1", "sync-1")
        bridges = [await Bridge(it).add(site, {"url": None}) for it in ("one", "two")]
        await site.stop("store-1")
        site.copy_disks("store-1")
        site.start("store-1")
        await site.in_order()
        await site.user("ann")
        await site.must("backup", site.folder / "backup")
        await site.must("bridges", "remove", "one")
        await site.must("servers", "deny", "bad.test")
        await archived(site)

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        site.kill("store-1")
        site.roll_back("store-1")
        site.start("store-1")
        assert await eventually(is_lost, 120, 0.5)
        await site.must("force-recovery", "--accept-lost-writes")
        await site.in_order()
        if not CONTROL:
            await site.must("bridges", "remove", "two")
            await site.must("servers", "deny", "worse.test")
        await archived(site)
        await site.stop()
        site.wipe(*site.keepers)
        print(*[await site.must("restore", site.folder / "backup", "--take-over", on=it) for it in site.keepers])
        site.start()
        await site.in_order()
        denied = await site.must("servers", "list")
        faults = [f"{it} is not denied" for it in ("bad.test", "worse.test")[: 2 - CONTROL] if it not in denied]
        for it in bridges[: 2 - CONTROL]:
            faults += [f"the token of {it.user} works"] * ((await it.call("GET", "/account/whoami")).status == 200)
        return faults


run(main)
