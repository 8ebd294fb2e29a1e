"""Never late: a job that runs again does not land over its user's later, acknowledged write to the key (docs/promises.md).

Ann is in a call, and has scheduled her leave: a delayed event that empties her call state. Two stores of the room's
partition die, the leave falls due, and her restart of it is refused as too late. When the stores are back she enters the
call again, as a client does after that refusal. Her state must stay. Eight users do this, each for a key of their own.
With `--control` no store dies.
"""

import asyncio

from cases import first, two_stores_of
from fed import CONTROL, in_room, join, main
from forkcheck.common import escape
from ops import patiently
from promises.client import Device, open_session, request
from promises.cluster import partition_of, running

KIND, IN_CALL = "org.matrix.msc3401.call.member", {"application": "m.call"}
DELAYED = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events"


async def case() -> str | None:
    async with running(log=1, store=5, sync=1) as cluster, open_session() as session:
        host = await Device.register(session, cluster.urls[0], "host")
        room = await host.create_room(power_level_content_override={"events": {KIND: 0}})
        stores, lost = await two_stores_of(cluster, partition_of(room))
        names = [first(f"ann{n}-{{}}", lambda it: partition_of(f"@{it}:{cluster.name}") not in lost) for n in range(8)]
        users = [await Device.register(session, cluster.urls[0], it) for it in names]
        keys = {it: in_room(room, f"state/{KIND}/{escape('_' + it.user)}") for it in users}
        for user in users:
            await join(user, room, cluster.name)
            await user.must("PUT", keys[user], IN_CALL)
        leaves = {it: await it.must("PUT", keys[it] + "?org.matrix.msc4140.delay=3000", {}) for it in users}
        for store in stores * (not CONTROL):
            store.kill()
        await asyncio.sleep(5 if CONTROL else 24)
        for user, leave in leaves.items():
            reply = await request(session, "POST", f"{user.url}{DELAYED}/{leave['delay_id']}/restart", user.token, {})
            if reply.status == 200:
                return None
            assert reply.status == 404, reply
        # The stores return between two attempts, which grow apart.
        await asyncio.sleep(0 if CONTROL else 17)
        for store in stores * (not CONTROL):
            store.start()
        await asyncio.gather(*(patiently(it, "PUT", keys[it], IN_CALL | {"again": True}) for it in users))
        await asyncio.sleep(20)
        if out := [it for it in users if await it.must("GET", keys[it]) == {}]:
            return f"the leave landed over the later write of {len(out)} of 8 users, who had been told {reply}"


main(case)
