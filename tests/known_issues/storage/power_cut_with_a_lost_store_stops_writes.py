"""Two stores of three take writes after a power cut.

Every node restarts, and one store has lost its disk. With `--control` it has not.
"""

from cases import CONTROL, first_user, run
from promises.client import eventually, open_session
from promises.cluster import running


async def case() -> str | None:
    async with running(log=1, sync=1) as cluster, open_session() as session:
        ann = await first_user(session, cluster)
        room, (first, *_) = await ann.create_room(), cluster.with_role("store")
        for node in cluster.nodes.values():
            node.kill()
        if not CONTROL:
            first.wipe()
        for node in cluster.nodes.values():
            node.start()

        async def is_written() -> bool:
            return (await ann.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"}, 5)).status == 200

        return None if await eventually(is_written, 30, 0.5) else "no write is taken for 30 s, with two whole stores up"


run(case)
