"""A remote event that got 200 with no error is committed, whatever the clocks say.

One worker's clock is an hour behind. While it joins a room, the host sends a new member's join to the other worker, and repeats that
until it gets 200. Afterwards the member must be in our state. With `--control` the clock is right.
"""

import asyncio
from contextlib import suppress

import aiohttp
from common import CONTROL, healthy, run, serving
from forkcheck.common import Refused, escape, member
from promises.client import Device, eventually
from promises.clock import restart_later
from promises.cluster import next_address
from promises.peer import Peer, listening


async def case(session: aiohttp.ClientSession) -> str | None:
    name = next_address()
    async with serving(sync=2, peers={name: f"http://{name}"}) as cluster:
        joining, other = cluster.with_role("sync")
        restart_later(joining, 0 if CONTROL else -1)
        await healthy(cluster)
        host, room, mod, bob = Peer(session, name, other.url, cluster.name, 11), f"!r:{name}", f"@mod:{name}", f"@bob:{name}"
        arrival = host.build([host.host(room, mod, {"users": {mod: 100}}, [])], bob, member(bob), {"membership": "join"})
        deliveries: list[asyncio.Task[dict[str, str]]] = []

        async def deliver() -> dict[str, str]:
            while True:
                with suppress(Refused):
                    return await host.transact([arrival], [])

        async def before_answering() -> None:
            deliveries.append(asyncio.create_task(deliver()))
            await asyncio.wait(deliveries, timeout=2)

        async def has_bob() -> bool:
            return (await ann.call("GET", ann.member_path(room, bob))).status == 200

        host.on_join = before_answering
        async with listening(host):
            ann = await Device.register(session, joining.url, "ann")
            await ann.must("POST", f"/join/{escape(room)}?via={name}", {})
            is_accepted = not await deliveries[0]
            return "the member's join got 200, and is lost" if is_accepted and not await eventually(has_bob, 20) else None


run(case)
