"""A to-device message that was acknowledged, and deleted from the store, must not come again (docs/sync.md).

Bob polls only at the worker that owns his shard. He gets a message and acknowledges it. Some seconds later that worker dies, and he
syncs at the standby, which has kept the message from the feed: with his earlier token, and without one.
`--control`: the standby restarts after the acknowledgement, and so holds nothing.
"""

import asyncio

from ops import CONTROL, mail, patiently, run, sites
from promises.client import eventually, request, sync_path
from promises.cluster import hint_of

SHARDS = 4096


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1", "sync-2")
        ann, bob = await site.user("ann"), await site.user("bob")
        lines = (await request(site.session, "GET", site.urls[0] + "/shards")).ok("/shards").splitlines()[1:]
        holders = [name for name, *shards in map(str.split, lines) if str(hint_of(bob.user) % SHARDS) in shards]
        standby, owner = site.named(holders if len(holders) == 2 else [*({"sync-1", "sync-2"} - set(holders)), *holders])
        bob = bob.at(owner.url)
        token = (await bob.sync())["next_batch"]

        async def has_copied() -> bool:
            return "halyard_sync_copied_users_total" in standby.metrics()

        await eventually(has_copied, 6)
        await mail(ann, bob, "a key")
        answer = await bob.sync(token)
        assert len(answer["to_device"]["events"]) == 1, answer
        await bob.sync(answer["next_batch"])
        await asyncio.sleep(4)
        if CONTROL:
            standby.restart()
            await site.in_order()
        owner.kill()
        answers = [await patiently(bob.at(standby.url), "GET", sync_path(since)) for since in (token, None)]
        again = [event for answer in answers for event in answer.get("to_device", {}).get("events", [])]
        return [f"the standby sends {again} again, 4 s after it was acknowledged"] if again else []


run(main)
