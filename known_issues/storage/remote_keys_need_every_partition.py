"""A partition without a majority holds up only those who need it.

The three of nine stores that hold one partition are killed. Nobody here needs it. Another server then tells of a user's new keys.
With `--control` no store is killed.
"""

import asyncio

from common import CONTROL, first_user, run
from forkcheck.common import Refused
from promises.client import open_session
from promises.cluster import next_address, partition_of, running
from promises.peer import Peer, key_change, listening


async def case():
    name = next_address()
    async with running(log=1, store=9, sync=1, peers={name: f"http://{name}"}) as cluster, open_session() as session:
        ann, bob, peer = await first_user(session, cluster), f"@bob:{name}", Peer(session, name, cluster.urls[0], cluster.name, 11)
        room, groups = await ann.create_room(encrypted=True), await cluster.groups()
        needed = [groups[str(partition_of(it))].replicas for it in (bob, room, ann.user, name)]
        doomed = next(it.replicas for n, it in groups.items() if n != "log" and all(len(it.replicas & kept) < 2 for kept in needed))
        async with listening(peer):
            await peer.join(room, bob)
            for store in () if CONTROL else doomed:
                cluster.nodes[store].kill()
            await asyncio.sleep(3)
            try:
                await peer.transact([], [key_change(bob, 1)])
            except Refused as refusal:
                return f"the transaction gets {refusal.status}"
        return None


run(case)
