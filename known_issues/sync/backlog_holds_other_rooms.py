"""One room's backlog does not hold up another room's messages to the same server.

Bob's server is slow to answer while 500 messages of 30 kB are sent in one room. Then one is sent in a second room of that
partition.
With `--control` there are 10.
"""

import asyncio

from common import CONTROL, CannotTell, federated, run, say
from promises.client import eventually
from promises.cluster import partition_of
from promises.peer import Peer

usual, transactions, caught_up = Peer.receive, [], asyncio.Event()


async def receive(peer, request):
    transactions.append(await request.text())
    await caught_up.wait()
    return await usual(peer, request)


async def case(session):
    Peer.receive = receive
    async with federated(session) as it:
        quiet = await it.ann.create_room()
        while partition_of(quiet) != partition_of(it.room):
            quiet = await it.ann.create_room()
        await it.peer.join(quiet, it.bob)
        for _ in range(1 if CONTROL else 50):
            await asyncio.gather(*(say(it.ann, it.room, "backlog" * 4300) for _ in range(10)))
        await say(it.ann, quiet, "urgent")
        transactions.clear()
        caught_up.set()

        async def has_come():
            return any("urgent" in text for text in transactions)

        if not await eventually(has_come, 90):
            raise CannotTell("the message never came")
        ahead = next(number for number, text in enumerate(transactions) if "urgent" in text)
        return f"it waited behind {ahead} transactions of the other room" if ahead >= 5 else None


run(case)
