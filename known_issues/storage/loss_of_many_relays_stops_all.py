"""Workers turn to the log when every relay is lost.

All 86 relays of a cluster of 89 nodes are killed. With `--control` it has one fewer.
"""

from common import CONTROL, first_user, run
from promises.client import eventually, open_session
from promises.cluster import running


async def case():
    async with running(log=1, store=1, relay=85 if CONTROL else 86, sync=1) as cluster, open_session() as session:
        ann = await first_user(session, cluster)
        room = await ann.create_room()
        for relay in cluster.with_role("relay"):
            relay.kill()

        async def is_written():
            return (await ann.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"}, 5)).status == 200

        return None if await eventually(is_written, 40, 0.5) else "no write is taken for 40 s, with the log and the store up"


run(case)
