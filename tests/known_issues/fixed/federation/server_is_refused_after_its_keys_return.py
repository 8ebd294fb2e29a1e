"""A server whose keys we first needed while their partition was down is served as soon as that is back. With --control it stays up."""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import Refused
from promises.client import eventually, open_session
from promises.cluster import partition_of, running
from promises.peer import Peer, listening
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    name = next_address()
    async with (
        open_session() as session,
        running(store=6, peers={name: f"http://{name}"}) as cluster,
        listening(peer := Peer(session, name, cluster.urls[0], cluster.name, 11)),
    ):

        async def is_served() -> bool:
            try:
                await peer.transact([], [])
            except Refused:
                return False
            return True

        holders = sorted((await cluster.groups())[str(partition_of(name))].replicas)
        stores = [] if CONTROL else [cluster.nodes[it] for it in holders[:2]]
        for store in stores:
            store.pause()
        await asyncio.sleep(1)
        assert await eventually(is_served, 60, 0.1)
        for store in stores:
            store.resume()
        for _ in range(40):
            if not await is_served():
                return True, "a transaction is refused"
            await asyncio.sleep(0.05)
        return False, "every transaction is taken"


verdict(main)
