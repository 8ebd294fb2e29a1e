"""A notification that the gateway answers with 400 is dropped (docs/push.md).

Bob's gateway answers 400 to a notification with only `counts`. He reads his one unread message.
The fault is that it is sent again and again.
With `--control` the gateway takes it.
"""

import asyncio

from aiohttp import web
from bridge_kit import Gateway, listening, soon
from fed import CONTROL, in_room, join, main, say
from forkcheck.common import escape
from promises.client import Device, open_session
from promises.cluster import running


class Picky(Gateway):
    async def take(self, call: web.Request) -> web.Response:
        answer = await super().take(call)
        return answer if CONTROL or self.taken[-1].get("event_id") else web.json_response({}, status=400)


async def case() -> str | None:
    async with listening(Picky()) as gateway, open_session() as session:
        async with running(single=True, log=0, store=0, sync=0, peers=gateway.peers) as cluster:
            ann, bob = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob")]
            await join(bob, room := await ann.create_room(), cluster.name)
            await gateway.serve(bob)
            event = await say(ann, room, "hello")
            assert await soon(lambda: gateway.has(event), 60)
            await bob.must("POST", in_room(room, f"receipt/m.read/{escape(event)}"), {})
            assert await soon(lambda: any(not it.get("event_id") for it in gateway.taken), 60)
            await asyncio.sleep(8)
            count = sum(not it.get("event_id") for it in gateway.taken)
            return f"the gateway got it {count} times in 8 s" if count > 1 else None


main(case)
