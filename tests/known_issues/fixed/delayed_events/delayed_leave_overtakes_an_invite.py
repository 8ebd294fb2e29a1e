"""A user's delayed events for one room go out as they fell due, also through a failover (docs/calls.md).

1. In each of eight rooms Ann schedules an invite for Bob, and her own leave for a second later. Bob's partition stays healthy.
2. The rooms' stores are down for about ten seconds, while those fall due.
3. Once they are back, Bob must be invited to every room.

With --control the stores stay up.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually, request


async def main() -> tuple[bool, str]:
    async with staged(log=1, sync=1) as stage:
        ann, bob, names, ends = await stage.user(), await stage.user(), [], {}
        for room in [await stage.room(ann, doomed=True) for _ in range(8)]:
            path = f"/rooms/{escape(room)}/delayed_event/m.room.member"
            invite = {"delay_ms": 2000, "state_key": bob.user, "content": {"membership": "invite"}}
            names.append((await ann.must("PUT", f"{path}/1", invite))["delay_id"])
            await ann.must("PUT", f"{path}/2", {"delay_ms": 3000, "state_key": ann.user, "content": {"membership": "leave"}})
        if not CONTROL:
            await stage.strike(3)
            await asyncio.sleep(5)
            await stage.heal()

        async def are_final() -> bool:
            for name in names:
                reply = await request(ann.session, "GET", f"{ann.url}/_matrix/client/v1/delayed_events/{name}", ann.token)
                ends[name] = reply.status == 200 and reply.body.get("finalised")
            return all(ends.values())

        assert await eventually(are_final, 30, 0.5), "some are still scheduled"
        failed = [it for it in ends.values() if "event_id" not in it]
        return bool(failed), f"{len(failed)} of 8 invites failed {failed[:1]}"


verdict(main)
