"""`bridges remove` ends a bridge at once, "and drops what it has not taken" (docs/bridges.md).

A bridge's bot is in Ann's room. The three stores that keep the registry get slow links to the workers, of 700 ms one way. The bridge is
removed. Once that command has returned, Ann writes every 50 ms. The bridge must get none of that. With `--control` no link is slow.
"""

import asyncio

from bridge_kit import Bridge, listening, operate
from fed import CONTROL, in_room, main, say
from promises.client import Device, open_session
from promises.cluster import partition_of
from rig import proxied


async def case() -> str | None:
    async with open_session() as session, proxied(log=1, store=6) as (cluster, links), listening(Bridge()) as bridge:
        await cluster.listening()
        groups = await cluster.groups()

        def stores(owner: str) -> frozenset[str]:
            return groups[str(partition_of(owner))].replicas

        keepers = stores("@bridges:halyard.invalid")
        bridge.name = next(it for n in range(999) if not stores(f"@{(it := f'bot{n}')}:tern.test") & keepers)
        bot = await bridge.add(cluster, session)
        name = next(it for n in range(999) if not stores(f"@{(it := f'ann{n}')}:tern.test") & keepers)
        ann = await Device.register(session, cluster.urls[0], name)
        while stores(room := await ann.create_room()) & keepers:
            pass
        await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, room, "hello"))
        if not CONTROL:
            links.cut([cluster.nodes[it] for it in keepers], cluster.with_role("sync"), 700)
        await operate(cluster, "bridges", "remove", bridge.name)
        later = []
        for _ in range(100):
            later.append(await say(ann, room, "secret"))
            await asyncio.sleep(0.05)
        await asyncio.sleep(1)
        sent = sum(map(bridge.has, later))
        return f"the removed bridge was sent {sent} of 100 messages that were written after the command had returned" if sent else None


main(case)
