"""No sync is silently partial.

The log's disks are copied as a snapshot of the filesystem would be. Ann joins her first room on a partition, whose stores then die. The
log returns to its snapshots, and the workers restart. Her sync must list that room, or fail. With --control the log only restarts.
With --two-die the third store stays up. It may have missed a join, so even Bob, who has no room there, waits until a second is back.
"""

# Also: --two-die

import sys

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually

TWO_DIE = "--two-die" in sys.argv
KNOWN_BY_INODE = ("origin", "syncs")


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, bob, logs = await stage.user(), await stage.user(), stage.cluster.with_role("log")
        room = await stage.room(await stage.user(), doomed=True)
        for node in logs:
            node.pause()
        for node in logs:
            node.copy_disk()
            for file in KNOWN_BY_INODE:
                node.data.with_suffix(f".{file}").hardlink_to(node.data / file)
            node.resume()
        # The join then needs the store that stays up.
        if TWO_DIE:
            stage.trio[0].kill()
        await ann.insist("POST", f"/join/{escape(room)}", {})
        restarted = [*logs, *stage.cluster.with_role("sync")]
        for node in [*(stage.trio[1:2] if TWO_DIE else stage.trio), *restarted]:
            node.kill()
        for node in [] if CONTROL else logs:
            node.roll_back()
            for file in KNOWN_BY_INODE:
                node.data.with_suffix(f".{file}").write_bytes((node.data / file).read_bytes())
                node.data.with_suffix(f".{file}").replace(node.data / file)
        for node in restarted:
            node.start()

        async def lacks_room() -> bool:
            reply = await ann.call("GET", "/sync", patience=5)
            return reply.status == 200 and room not in str(reply.body)

        async def is_bob_served() -> bool:
            return (await bob.call("GET", "/sync", patience=5)).status == 200

        if TWO_DIE:
            if await eventually(is_bob_served, 20, 0.5):
                return True, "Bob is served on the word of one copy"
            stage.trio[0].start()
            if not await eventually(is_bob_served, 120, 0.5):
                return True, "Bob is not served"
        is_partial = await (lacks_room() if TWO_DIE else eventually(lacks_room, 40, 1))
        return bool(is_partial), "whether her sync lacks the room"


verdict(main)
