"""A cluster that finds history in the archive which it lacks drops the one-time keys, leaves the archive alone and is held back.

1. One node with an archive. Ann uploads a one-time key. A snapshot is taken: as in the runbook, the folder whose copy runs on is one.
2. Ann says "later". That is archived. The server is stopped.
3. The snapshot starts at another address, as a node that has moved to a new machine, with the archive in reach. 30 s pass.
4. It must be held back, and must have dropped the key. It is stopped, and the server starts again on its own disk.
5. The server must be in order, and the archive's latest moment must hold "later".

With --control the snapshot starts in the server's place.
"""

import asyncio

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, patiently, run, say, sites
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        with_archive(real)
        await real.launch("node-1")
        ann, bob = await real.user("ann"), await real.user("bob")
        room = await ann.create_room()
        await ann.must("POST", "/keys/upload", {"one_time_keys": {"curve25519:a": "only once"}})
        claim = {"one_time_keys": {ann.user: {ann.id: "curve25519"}}}
        await real.stop()
        data, snapshot, own = real.data("node-1"), real.folder / "snapshot", real.folder / "own"
        real.copy_disks("node-1")
        data.rename(snapshot)
        real.roll_back("node-1")
        real.start()
        await real.in_order()
        await say(ann, room, "later")
        await asyncio.sleep(8)
        await real.stop()

        if CONTROL:
            old = real
            data.rename(own)
        else:
            old = twin
            twin_of(real, twin, real.settings)
        snapshot.rename(old.data("node-1"))
        if not CONTROL:
            await old.must("new-address", "move", on="node-1")
        old.start()
        await asyncio.sleep(30)
        status, faults = (await old.admin("status"))[1], []
        print("The snapshot says:", *status.splitlines()[-3:], sep="\n")
        if "Everything is in order" in status:
            faults.append("the snapshot acts as the server")
        if "only once" in str(await patiently(bob.at(old.urls[0]), "POST", "/keys/claim", claim)):
            faults.append("it keeps its one-time keys")
        await old.stop()
        if CONTROL:
            real.wipe("node-1")
            own.rename(data)
        real.start()
        code, status = await real.admin("status", "--wait", 10)
        print("The server says:", *status.splitlines()[-5:], sep="\n")
        if code and "take-over" in status:
            faults.append("the real server is held back")
        code, output = await restore_archive(real)
        assert code == 0, output
        real.start()
        if "later" not in await bodies(ann, room):
            faults.append("`restore --archive` loses a message")
        return faults


run(main)
