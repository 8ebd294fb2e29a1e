"""A history that a forcing has left still ends rights after a restore (backup.md), also if the cluster has changed the same row since.

1. An admin makes a registration token. The store's folder is copied. Bob registers, and a backup is taken.
2. The admin takes away all the token's uses. The store returns to its copy, and recovery is forced.
3. The admin gives the token a date of expiry, far ahead. The backup is restored. The token must be gone, or have no use.

With --control step 3 only restores.
"""

from keeping_kit import archived, with_archive
from ops import CONTROL, patiently, run, sites
from promises.client import eventually
from warden_kit import api

TOKENS = "/v1/registration_tokens"
YEAR_2100_MS = 4_102_444_800_000


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("log-1", "store-1", "sync-1")
        admin = await site.user("ann")
        await site.must("accounts", "make-admin", "ann")
        await api(admin, "POST", f"{TOKENS}/new", {"token": "welcome", "uses_allowed": 5})
        await site.stop("store-1")
        site.copy_disks("store-1")
        site.start("store-1")
        await site.in_order()
        await site.user("bob")
        await site.must("backup", site.folder / "backup")
        await api(admin, "PUT", f"{TOKENS}/welcome", {"uses_allowed": 0})
        await archived(site)

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        site.kill("store-1")
        site.roll_back("store-1")
        site.start("store-1")
        assert await eventually(is_lost, 120, 0.5)
        await site.must("force-recovery", "--accept-lost-writes")
        await site.in_order()
        await patiently(admin, "GET", "/devices")
        if not CONTROL:
            await api(admin, "PUT", f"{TOKENS}/welcome", {"expiry_time": YEAR_2100_MS})
        await archived(site)
        await site.stop()
        site.wipe(*site.keepers)
        print(*[await site.must("restore", site.folder / "backup", "--take-over", on=it) for it in site.keepers])
        site.start()
        await site.in_order()
        await patiently(admin, "GET", "/devices")
        listed = (await api(admin, "GET", TOKENS))["registration_tokens"]
        return [f"the token has its uses back: {it}" for it in listed if it["uses_allowed"] != 0]


run(main)
