"""No sync is silently partial.

The log's disks are copied as a snapshot of the filesystem would be. Ann joins her first room on a partition, whose stores then die. The
log returns to its snapshots, and the workers restart. Her sync must list that room, or fail. With --control the log only restarts.
"""

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually

KNOWN_BY_INODE = ("origin", "syncs")


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, logs = await stage.user(), stage.cluster.with_role("log")
        room = await stage.room(await stage.user(), doomed=True)
        for node in logs:
            node.pause()
        for node in logs:
            node.copy_disk()
            for file in KNOWN_BY_INODE:
                node.data.with_suffix(f".{file}").hardlink_to(node.data / file)
            node.resume()
        await ann.must("POST", f"/join/{escape(room)}", {})
        restarted = [*logs, *stage.cluster.with_role("sync")]
        for node in [*stage.trio, *restarted]:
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

        is_partial = await eventually(lacks_room, 40, 1)
        print((await stage.cluster.admin("status"))[1])
        return bool(is_partial), "whether her sync lacks the room"


verdict(main)
