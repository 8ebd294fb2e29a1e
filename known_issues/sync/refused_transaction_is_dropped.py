"""What we owe another server reaches it.

A proxy in front of Bob's server answers a to-device message with 413 for 5 s. With `--control` it answers 502.
"""

import asyncio

from aiohttp import web
from common import CONTROL, CannotTell, federated, run
from promises.client import eventually
from promises.peer import Peer

usual, refusals, mended = Peer.receive, [], asyncio.Event()


async def receive(peer, request):
    if "first" in await request.text() and not mended.is_set():
        refusals.append(request.path)
        return web.Response(status=502 if CONTROL else 413)
    return await usual(peer, request)


async def case(session):
    Peer.receive = receive
    async with federated(session) as it:

        async def mail(text):
            await it.ann.must("PUT", f"/sendToDevice/m.test/{text}", {"messages": {it.bob: {"PHONE": {"text": text}}}})

        async def was_refused():
            return bool(refusals)

        async def has_second():
            return "second" in str(it.peer.edus)

        await mail("first")
        if not await eventually(was_refused, 60):
            raise CannotTell("the first message was never sent")
        await asyncio.sleep(5)
        mended.set()
        await mail("second")
        if not await eventually(has_second, 90):
            raise CannotTell("the second message never came")
        return None if "first" in str(it.peer.edus) else "the second message came, and the first never did"


run(case)
