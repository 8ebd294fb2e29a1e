"""A rehearsal that takes over undoes no logout that the archive has, unless the operator says so (rehearsals.md).

A rehearsal is restored, and a device then logs out on the server. With --control that comes first, and the takeover must succeed.
With --exactly it is restored so. With --snapshot it runs on a copy of the running node's folder.
"""
# Also: --control
# Also: --exactly
# Also: --snapshot

import signal
import sys

from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from rehearsing import fill_rehearsal, start_rehearsal
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        with_archive(real)
        await real.launch("node-1")
        thief = await real.user("ann")
        await archived(real)
        if "--snapshot" in sys.argv:
            real.nodes["node-1"].process.send_signal(signal.SIGSTOP)
            real.copy_disks("node-1")
            real.nodes["node-1"].process.send_signal(signal.SIGCONT)
            twin_of(real, twin, real.settings)
            (real.folder / "node-1/copy").rename(twin.data("node-1"))
            await twin.must("new-address", "rehearsal", on="node-1")
        elif not CONTROL:
            await fill_rehearsal(real, twin, "--rehearsal", *{"--exactly"} & set(sys.argv))
        await thief.insist("POST", "/logout", {})
        await archived(real)
        await real.stop()
        if CONTROL:
            await fill_rehearsal(real, twin, "--rehearsal")
        await start_rehearsal(twin)
        code, said = await twin.admin("take-over")
        if code:
            assert not CONTROL and "undo its later writes" in said, said
            return []
        await twin.in_order()
        return ["the logged-out token works"] * ((await thief.at(twin.urls[0]).call("GET", "/account/whoami")).status != 401)


run(main)
