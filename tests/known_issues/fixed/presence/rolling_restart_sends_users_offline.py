"""A node's restart sends nobody offline (presence.md).

Only the table of the two sync nodes knows that a user of another server is online. One restarts, and the other is told to stop before it
has passed the table on, since what it sends to the first is held until then. With `--control` nothing is held.
"""

import asyncio

from cases import CONTROL, healthy, run
from forkcheck.common import escape
from promises.client import Device, open_session
from promises.peer import Peer, listening
from rig import proxied
from rigs.launch import next_address
from screens import Screen, together, with_presence


async def case() -> str | None:
    name = next_address()
    async with proxied(log=1, store=1, peers={name: f"http://{name}"}) as (cluster, links), open_session() as session:
        one, two = nodes = cluster.with_role("sync")
        cluster.change_plan(with_presence)
        for node in nodes:
            node.restart()
            await healthy(session, node.url)
        await cluster.in_order()
        bob, far = await Device.register(session, two.url, "bob"), f"@far:{name}"
        async with listening(peer := Peer(session, name, one.url, cluster.name, 11)):
            await peer.join(await together(bob), far)
            await peer.transact([], [{"edu_type": "m.presence", "content": {"push": [{"user_id": far, "presence": "online"}]}}])
            await (bobs := Screen(bob).start()).must_show(far, presence="online")
            bobs.stop()
        await cluster.stop(one.name)
        links.set([two] * (not CONTROL), [one])
        one.start()
        await healthy(session, one.url, 60)
        stopping = asyncio.create_task(cluster.stop(two.name))
        await asyncio.wait([stopping], timeout=2)
        links.heal()
        await stopping
        known = await bob.at(one.url).insist("GET", f"/presence/{escape(far)}/status")
        return None if known["presence"] == "online" else f"the user is {known}"


run(case)
