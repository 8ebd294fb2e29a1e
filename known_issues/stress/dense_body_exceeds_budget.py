"""Bodies in progress take at most 512 MiB.

Another server sends one transaction of 10 MB that is all tiny objects. With `--control` it is one string.
"""

from common import CONTROL, resident_mib, run, running
from forkcheck.common import Refused
from promises.client import open_session
from promises.cluster import next_address
from promises.peer import Peer, listening


async def case():
    name = next_address()
    async with running(single=True, peers={name: f"http://{name}"}) as cluster, open_session() as session:
        peer, before = Peer(session, name, cluster.urls[0], cluster.name, 11), resident_mib(cluster, "node-1")
        padding = "x" * 10_000_000 if CONTROL else [{"": 0}] * 1_150_000
        async with listening(peer):
            try:
                await peer.transact([], [{"edu_type": "m.test", "content": {"padding": padding}}])
            except Refused as refusal:
                print(refusal)
        growth = resident_mib(cluster, "node-1") - before
        return f"one body took {growth} MiB" if growth > 600 else None


run(case)
