"""No sync is silently partial.

1. The log's disks are copied as a snapshot of the filesystem would be. One store of a partition dies.
2. Ann joins her first room on that partition. Its other two stores die.
3. The log returns to its snapshots, the workers restart, and the store that died first starts again.
4. Her sync must list that room, or fail.

With --control the log only restarts.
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
        behind, *current = stage.trio
        behind.kill()
        await ann.insist("POST", f"/join/{escape(room)}", {})
        restarted = [*logs, *stage.cluster.with_role("sync")]
        for node in [*current, *restarted]:
            node.kill()
        for node in [] if CONTROL else logs:
            node.roll_back()
            for file in KNOWN_BY_INODE:
                node.data.with_suffix(f".{file}").write_bytes((node.data / file).read_bytes())
                node.data.with_suffix(f".{file}").replace(node.data / file)
        for node in [behind, *restarted]:
            node.start()

        async def lacks_room() -> bool:
            reply = await ann.call("GET", "/sync", patience=5)
            return reply.status == 200 and room not in str(reply.body)

        return await eventually(lacks_room, 20 if CONTROL else 120, 0.5), "whether her sync lacks the room"


verdict(main)
