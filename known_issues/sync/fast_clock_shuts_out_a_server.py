"""Once faults end, every request is answered, and a clock jump costs nothing but events' timestamps.

A worker whose clock is an hour ahead dies while it joins a room. It comes back with the right time, and the user joins again.
The host's next transaction must then be taken within a minute. With `--control` the clock was right.
"""

import asyncio
from contextlib import suppress

import aiohttp
from common import CONTROL, healthy, run, serving
from forkcheck.common import Refused, escape
from promises.client import Device, eventually
from promises.clock import restart_later
from promises.cluster import next_address
from promises.peer import Peer, listening


async def case(session: aiohttp.ClientSession) -> str | None:
    name = next_address()
    async with serving(peers={name: f"http://{name}"}) as cluster:
        (worker,) = cluster.with_role("sync")
        restart_later(worker, 0 if CONTROL else 1)
        await healthy(cluster)
        host, room, mod = Peer(session, name, worker.url, cluster.name, 11), f"!r:{name}", f"@mod:{name}"
        message = host.build([host.host(room, mod, {"users": {mod: 100}}, [])], mod, None, {"msgtype": "m.text", "body": "hello"})

        async def is_taken() -> bool:
            with suppress(Refused):
                return not await host.transact([message], [])
            return False

        async with listening(host):
            ann, path = await Device.register(session, worker.url, "ann"), f"/join/{escape(room)}?via={name}"
            host.on_join = lambda: asyncio.to_thread(worker.kill)
            await ann.call("POST", path, {})
            host.on_join = None
            worker.start()
            await healthy(cluster)
            await ann.insist("POST", path, {})
            return None if await eventually(is_taken, 60) else "we are in the room, and its host's transactions still get 503 after 60 s"


run(case)
