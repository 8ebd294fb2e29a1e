"""A notification that fails is tried again after 1 s (docs/push.md), also one with only `counts`.

Bob reads his one unread message while the gateway is down for 6 s. With `--control` it stays up.
"""

import asyncio

from bridge_kit import Gateway, listening, soon
from fed import CONTROL, in_room, join, main, say
from forkcheck.common import escape
from promises.client import Device, open_session
from promises.cluster import running


async def case() -> str | None:
    async with listening(Gateway()) as gateway, open_session() as session:
        async with running(single=True, log=0, store=0, sync=0, peers=gateway.peers) as cluster:
            ann, bob = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob")]
            await join(bob, room := await ann.create_room(), cluster.name)
            await gateway.serve(bob)
            event = await say(ann, room, "hello")
            assert await soon(lambda: gateway.has(event)) and gateway.taken[-1]["counts"]["unread"] == 1
            await asyncio.sleep(5)
            gateway.is_down = not CONTROL
            await bob.must("POST", in_room(room, f"receipt/m.read/{escape(event)}"), {})
            await asyncio.sleep(6)
            gateway.is_down = False
            if (await bob.sync())["rooms"]["join"][room]["unread_notifications"]["notification_count"]:
                return None
            if not await soon(lambda: gateway.taken[-1]["counts"]["unread"] == 0, 60):
                return "60 s after it is back, the gateway still has 1"


main(case)
