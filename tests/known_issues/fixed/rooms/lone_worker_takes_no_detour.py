"""Calls over a broken link go through a third node, and the exchange uses the same nodes as sources.

A cluster has one log node, three stores and one sync node. The link between the sync node and the log breaks, and both still reach every
store. With `--control` there is a second sync node, and the same link breaks.
"""

from cases import CONTROL, first_user, run
from links import proxied
from promises.client import Reply, eventually, open_session


async def case() -> str | None:
    async with proxied(log=1, store=3, sync=2 if CONTROL else 1) as (cluster, links), open_session() as session:
        ann, replies = await first_user(session, cluster), list[Reply]()
        room = await ann.create_room()
        links.cut(cluster.with_role("sync")[0], cluster.with_role("log"))

        async def is_written() -> bool:
            replies.append(await ann.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"}, 15))
            return replies[-1].status == 200

        return None if await eventually(is_written, 20, 0.5) else f"20 s after one link broke, a message still gets {replies[-1]}"


run(case)
