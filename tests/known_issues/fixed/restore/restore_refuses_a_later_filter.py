"""After a restore, every earlier sync token gets a reset.

Ann's device is older than the backup. After the backup her client stores a filter, as stock clients do when their version or settings
change, and syncs with its id. The backup is restored, and she polls as before. With `--control` the filter is stored before the backup.
"""

import asyncio

from forkcheck.common import escape
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        if not CONTROL:
            await site.must("backup", site.folder / "backup")
        stored = await ann.must("POST", f"/user/{escape(ann.user)}/filter", {"room": {"state": {"lazy_load_members": True}}})
        if CONTROL:
            await site.must("backup", site.folder / "backup")
        await say(ann, room, "lost")
        path = f"/sync?filter={escape(stored['filter_id'])}"
        token = (await ann.must("GET", path))["next_batch"]
        await site.restore(site.folder / "backup")
        await say(ann, room, "after the restore")
        for _ in range(10):
            reply = await ann.call("GET", f"{path}&since={escape(token)}")
            if reply.status == 200:
                assert any("reset" in key for key in reply.body), reply
                return []
            await asyncio.sleep(0.5)
        assert reply.status == 400, reply
        return [f"a device that is still logged in gets no reset, and each of its polls gets {reply}"]


run(main)
