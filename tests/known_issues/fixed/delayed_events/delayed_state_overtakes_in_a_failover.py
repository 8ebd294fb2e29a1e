"""Never late: a job that runs again does not land over its user's later, acknowledged write to the key (docs/promises.md).

Twelve callers have each scheduled their leave: a delayed event that empties their call state. The store that leads the
room's partition hangs just before these fall due. Each caller whose restart is refused as too late enters the call again
at once. That state must stay. This is tried up to three times. With `--control` no store hangs.
"""

import asyncio

from fed import CONTROL, in_room, join, main
from forkcheck.common import escape
from ops import patiently
from promises.client import Device, open_session, request
from promises.cluster import partition_of, running

KIND, IN_CALL = "org.matrix.msc3401.call.member", {"application": "m.call"}
DELAYED = "/_matrix/client/unstable/org.matrix.msc4140/delayed_events"


async def is_thrown_out(user: Device, room: str) -> bool:
    key = in_room(room, f"state/{KIND}/{escape('_' + user.user)}")
    leave = await user.must("PUT", key + "?org.matrix.msc4140.delay=2000", {})
    await asyncio.sleep(2.1)
    if (await request(user.session, "POST", f"{user.url}{DELAYED}/{leave['delay_id']}/restart", user.token, {})).status != 404:
        return await asyncio.sleep(4)
    await patiently(user, "PUT", key, IN_CALL | {"after": leave["delay_id"]})
    await asyncio.sleep(4)
    return await patiently(user, "GET", key) == {}


async def case() -> str | None:
    async with running(log=1, store=3, sync=2) as cluster, open_session() as session:
        users = [await Device.register(session, cluster.urls[n % 2], f"ann{n}") for n in range(12)]
        room = await users[0].create_room(power_level_content_override={"events": {KIND: 0}})
        for user in users:
            await join(user, room, cluster.name)
            await user.must("PUT", in_room(room, f"state/{KIND}/{escape('_' + user.user)}"), IN_CALL)
        for _ in range(3):
            leader = cluster.nodes[(await cluster.groups())[str(partition_of(room))].leader]
            calls = asyncio.gather(*(is_thrown_out(it, room) for it in users))
            await asyncio.sleep(1.98)
            if not CONTROL:
                leader.pause()
            out = sum(map(bool, await calls))
            leader.resume()
            if out:
                return f"the leave landed over the later, acknowledged write of {out} of 12 callers"
            await cluster.in_order()
            await asyncio.sleep(3)


main(case)
