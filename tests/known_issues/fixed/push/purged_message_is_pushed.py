"""Purged messages are gone (docs/retention.md), and no push begins for a redacted event (docs/push.md).

Bob's push gateway fails while Ann writes to him. She redacts the message, and the operator purges the room. The gateway
returns. It must not be sent the text. With `--control` the room is not purged.
"""

import asyncio

from bridge_kit import Gateway, listening, operate, soon
from fed import CONTROL, in_room, join, main, say
from forkcheck.common import escape
from promises.client import Device, open_session
from promises.cluster import running


async def case() -> str | None:
    async with listening(Gateway()) as gateway, open_session() as session:
        async with running(single=True, log=0, store=0, sync=0, peers=gateway.peers) as cluster:
            ann, bob = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob")]
            room, other = await ann.create_room(), await ann.create_room()
            for it in (room, other):
                await join(bob, it, cluster.name)
            await gateway.serve(bob)
            gateway.is_down = True
            secret = await say(ann, room, "the secret")
            assert await soon(lambda: len(gateway.refused) >= 4, 20), "the push is not repeated"
            await ann.must("PUT", in_room(room, f"redact/{escape(secret)}/1"), {})
            if not CONTROL:
                await operate(cluster, "rooms", "purge", room, "--for-good")
                assert (await bob.call("GET", in_room(room, f"event/{escape(secret)}"))).status != 200
            await asyncio.sleep(1)
            gateway.is_down = False
            last = await say(ann, other, "the end")
            assert await soon(lambda: gateway.has(last), 40), "pushing did not resume"
            if "the secret" in str(gateway.taken):
                return "the gateway was sent the text of a message after its redaction and its room's purge"


main(case)
