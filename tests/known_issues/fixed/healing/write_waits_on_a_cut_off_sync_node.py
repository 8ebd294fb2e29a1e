"""A sync node that finds itself cut off refuses the writes that wait on it, and does not let them run into their time limit.

A message is sent as the node is cut off. With `--control` no link is cut, and the message is taken.
"""

from itertools import count

from cases import CONTROL, first_user, healthy, run
from ops import say
from promises.client import open_session
from rig import proxied

numbers = count()


async def case() -> str | None:
    async with proxied(sync=2) as (cluster, links), open_session() as session:
        node, ann = cluster.nodes["sync-1"], await first_user(session, cluster)
        room = await ann.create_room()
        for _ in range(5):
            for _ in range(10):
                await say(ann, room, "so that the next message needs no read barrier")
            if not CONTROL:
                links.cut([node], list(cluster.nodes.values()))
            reply = await ann.call("PUT", f"/rooms/{room}/send/m.room.message/{next(numbers)}", {})
            if CONTROL:
                reply.ok("the message")
                return None
            if not reply.is_out_of_touch():
                return None if reply.status == 503 and "cut off" in str(reply) else f"the message ended with {reply}"
            # It met the barrier after all, and never set out for its partition.
            links.heal()
            await healthy(session, node.url, 40)
        raise RuntimeError("no message went without a read barrier")


run(case)
