"""A rehearsal changes nothing in the real cluster, where an acknowledged cancellation of a delayed event holds.

1. Ann shares a room with Zed's server. She schedules a message and a topic.
2. The archive's latest moment is restored on another machine while the real cluster runs, as docs/backup.md advises.
   Its status says that it is a rehearsal. Nobody uses it.
3. On the real cluster Ann cancels both, and sets another topic. Their time passes, and Zed speaks.
4. Neither Zed nor Ann may see the cancelled message or topic.

With --control the restored cluster is not started.
"""

import asyncio
import time

from keeping_kit import with_archive
from ops import CONTROL, bodies, federate, in_room, join_path, run, say, sites
from promises.client import request
from rehearsing import fill_rehearsal, start_rehearsal

DELAY = 35


async def main() -> list[str]:
    async with sites("tern.test", "far.test", "twin") as (real, far, twin):
        with_archive(real)
        await federate([(real, ["node-1"]), (far, ["node-1"])])
        ann, zed = await real.user("ann"), await far.user("zed")
        room = await ann.create_room()
        await zed.must("POST", join_path(room, real.name), {})
        due, names = time.monotonic() + DELAY, []
        for kind, order in {
            "m.room.message": {"content": {"msgtype": "m.text", "body": "cancelled"}},
            "m.room.topic": {"content": {"topic": "cancelled"}, "state_key": ""},
        }.items():
            path = in_room(room, f"delayed_event/{kind}/{len(names)}")
            names.append((await ann.must("PUT", path, order | {"delay_ms": DELAY * 1000}))["delay_id"])
        await asyncio.sleep(5)
        await fill_rehearsal(real, twin)
        if not CONTROL:
            await start_rehearsal(twin)
        for name in names:
            reply = await request(ann.session, "POST", f"{ann.url}/_matrix/client/v1/delayed_events/{name}/cancel", ann.token, {})
            assert reply.status == 200, reply
        topic = in_room(room, "state/m.room.topic/")
        await ann.must("PUT", topic, {"topic": "wanted"})
        await asyncio.sleep(due - time.monotonic() + 5)
        await twin.stop()
        await say(zed, room, "hello")
        await asyncio.sleep(4)
        faults = []
        for where, user in (("the other server", zed), ("the real cluster", ann)):
            if "cancelled" in await bodies(user, room):
                faults.append(f"{where} shows the cancelled message")
            if (found := (await user.must("GET", topic))["topic"]) != "wanted":
                faults.append(f"{where} has the topic {found!r}")
        return faults


run(main)
