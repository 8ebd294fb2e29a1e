"""Never late (promises.md): a room's upgrade and its user's own writes of the power levels keep their order.

The first request goes to a sync node whose links to the store are held. Its client hangs up, and makes the second at another node. Then
the links heal. In one room the upgrade comes first, and in another the write.
"""

import asyncio
import signal

from cases import run
from ops import in_room
from promises.client import Device, open_session
from rig import proxied


async def case() -> str | None:
    async with proxied(log=1, store=1) as (cluster, links), open_session() as session:
        slow, well = cluster.with_role("sync")
        left = [True, False]
        for nth in range(20):
            ann, upgrades_first = await Device.register(session, well.url, f"ann{nth}"), left[-1]
            room = await ann.create_room()
            path = in_room(room, "state/m.room.power_levels")
            requests = [
                ("PUT", path, await ann.must("GET", path) | {"kick": 60}),
                ("POST", in_room(room, "upgrade"), {"new_version": "12"}),
            ]
            first, later = requests[::-1] if upgrades_first else requests
            await ann.at(slow.url).sync()
            links.set([slow], cluster.with_role("store"))
            if (await ann.at(slow.url).call(*first, patience=0.3)).status:
                # It got through, so nothing was abandoned.
                links.heal()
                continue
            slow.process.send_signal(signal.SIGSTOP)
            await ann.insist(*later)
            acknowledged = await ann.insist("GET", path)
            links.heal()
            slow.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(6)
            if (levels := await ann.insist("GET", path)) != acknowledged:
                return f"an abandoned {first[0]} has turned {acknowledged} into {levels}"
            left.pop()
            if not left:
                return None
        raise RuntimeError("every first request was answered")


run(case)
