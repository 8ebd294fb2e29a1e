"""The migrations that follow a finalize end (upgrades.md), also in a cluster that has split.

1. One node of the last release (LAST_RELEASE) has 24 rooms, each with an alias. Its partition is split.
2. Each room's first message is edited, and then purged, which leaves a migration something to do.
3. The node is upgraded and finalized. The status must come to show no migration, and another split must succeed.

With --control the rooms have no alias.
"""

# Begins on 0.5.0 too.
# Begins on 0.4.0 too.

import asyncio
import os
import time

from admin_kit import api
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program, site.partitions = site.program, os.environ["LAST_RELEASE"], 1
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("accounts", "make-admin", "ann")
        rooms = [await ann.create_room(**({} if CONTROL else {"room_alias_name": f"room{nth}"})) for nth in range(24)]
        originals = [await say(ann, room, "first") for room in rooms]
        await asyncio.sleep(1.5)
        upto = {"purge_up_to_ts": int(time.time() * 1000), "delete_local_events": True}
        for room, original in zip(rooms, originals, strict=True):
            text = {"msgtype": "m.text", "body": "edited"}
            edit = text | {"m.new_content": text, "m.relates_to": {"rel_type": "m.replace", "event_id": original}}
            await patiently(ann, "PUT", in_room(room, "send/m.room.message/edit"), edit)
            await api(ann, "POST", f"/v1/purge_history/{escape(room)}", upto)
        await site.must("split", "partition-0")
        await site.in_order()
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        code, status = await site.admin("status", "--wait", 30)
        print(status)
        if code or "migrating" in status:
            return [line for line in status.splitlines() if "migrating" in line] or [status]
        await site.must("split", "partition-0")
        return []


run(main)
