"""A delayed event is sent once, and an acknowledged cancellation holds (docs/calls.md).

Ann schedules two messages in a room that she shares with Zed's server, and a backup is made. She cancels one, and has the
other sent. The backup is restored. Zed must never get the first, nor the second twice. With `--control` the backup is
made after she has done both.
"""

import asyncio

from bridge_kit import FAR, NEAR
from fed import CONTROL, in_room, join, main
from ops import bodies, federate, sites
from promises.client import eventually, request


async def case() -> str | None:
    async with sites(NEAR, FAR) as [near, far]:
        await federate([(near, ["node-1"]), (far, ["node-1"])])
        ann, zed = await near.user("ann"), await far.user("zed")
        await join(zed, room := await ann.create_room(), NEAR)
        names, backup = {}, near.folder / "backup"
        for action in ("cancel", "send"):
            order = {"delay_ms": 15_000, "content": {"msgtype": "m.text", "body": action}}
            names[action] = (await ann.must("PUT", in_room(room, f"delayed_event/m.room.message/{action}"), order))["delay_id"]
        if not CONTROL:
            await near.must("backup", backup)
        for action, name in names.items():
            reply = await request(ann.session, "POST", f"{ann.url}/_matrix/client/v1/delayed_events/{name}/{action}", ann.token, {})
            assert reply.status == 200, reply
        assert await eventually(lambda: bodies(zed, room), 10)
        if CONTROL:
            await near.must("backup", backup)
        await near.restore(backup)
        await asyncio.sleep(20)
        if (read := await bodies(zed, room)) != ["send"]:
            return f"the other server got the cancelled message {read.count('cancel')} time, and the sent one {read.count('send')} times"


main(case)
