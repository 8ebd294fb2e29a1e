"""When a user's unread counts fall, a notification with only `counts` follows in 3 s (docs/push.md).

Bob's phone is pushed a message, with one unread. He mutes the room, and his sync then counts none. The gateway must be
told. With `--control` he reads the message instead.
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
            if CONTROL:
                await bob.must("POST", in_room(room, f"receipt/m.read/{escape(event)}"), {})
            else:
                await bob.must("PUT", f"/pushrules/global/room/{escape(room)}", {"actions": []})
            if (await bob.sync())["rooms"]["join"][room]["unread_notifications"]["notification_count"]:
                return None
            if not await soon(lambda: gateway.taken[-1]["counts"]["unread"] == 0, 15):
                return "15 s after his count fell to 0, the gateway still has 1"


main(case)
