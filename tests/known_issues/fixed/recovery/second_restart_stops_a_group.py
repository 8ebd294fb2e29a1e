"""Two stores of three take writes.

One store is down, and a second restarts with its own disk. With `--control` it does not restart.
"""

from cases import CONTROL, first_user, run
from promises.client import eventually, open_session
from promises.cluster import running


async def case() -> str | None:
    async with running(log=1, sync=1) as cluster, open_session() as session:
        ann = await first_user(session, cluster)
        room, (first, second, _) = await ann.create_room(), cluster.with_role("store")
        first.kill()
        if not CONTROL:
            second.restart()

        async def is_written():
            return (await ann.call("PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"}, 5)).status == 200

        return None if await eventually(is_written, 30, 0.5) else "no write is taken for 30 s, with two whole stores up"


run(case)
