"""A recovery that lost nothing leaves no two histories to disagree, so a later restore closes nothing (backup.md).

1. A backup is taken. Ann gets a new password, a bridge a new token, and Bob, who has many devices, one more.
2. The node restarts on a current copy of its folder. With --split a partition is then split. All three change again.
3. The backup is restored. The newest password, the bridge and all of Bob's devices must work, and the former ones must not.

With --forced the log's folder is lost instead, and the operator forces a recovery.
"""

# Also: --split
# Also: --forced

import asyncio
import sys
from dataclasses import replace

from keeping_kit import archived, with_archive
from ops import patiently, run, sites
from promises.client import eventually
from warden_kit import Bridge, log_in


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        with_archive(site)
        site.partitions = 1
        await site.launch("log-1", "store-1", "sync-1")
        await site.user("ann")
        bob = await site.user("bob")
        for _ in range(17):
            await bob.another()
        await site.must("backup", site.folder / "backup")
        devices, bots = [], []

        async def change(word: str) -> None:
            await site.must("accounts", "reset-password", "ann", stdin=f"the {word} password".encode())
            bots.append(replace(await bridge.add(site, {"as_token": word}), token=word))
            devices.append(await bob.another())

        await change("former")
        await archived(site)
        await site.stop()
        if "--forced" in sys.argv:
            site.wipe("log-1")
        else:
            site.copy_disks(*site.keepers)
            site.roll_back(*site.keepers)
        site.start()

        async def is_forced() -> bool:
            return "new epoch" in (await site.admin("force-recovery", "--accept-lost-writes"))[1]

        assert "--forced" not in sys.argv or await eventually(is_forced, 60, 1)
        if "--forced" in sys.argv:
            await site.admin("take-over")
        await site.in_order()
        if "--split" in sys.argv:
            await site.must("split", "0")
            await site.in_order()
        await patiently(bob, "GET", "/devices")
        await change("newest")
        await asyncio.sleep(7)
        await archived(site)
        await site.restore(site.folder / "backup")
        await patiently(bob, "GET", "/devices")
        got = [(await log_in(site, "ann", f"the {word} password")).status for word in ("former", "newest")]
        got += [(await it.call("GET", "/account/whoami")).status for it in bots + devices]
        return [f"the passwords, the bridge's tokens and the devices get {got}"] * (got != [403, 200, 401, 200, 200, 200])


run(main)
