"""What a full tray drops is fetched again later (docs/federation.md), also a join on a branch that no later event cites.

A peer withholds one parent, answers 403 for history, and sends 5,500 messages on top of it. After the 4,000th it sends a
join on a side branch. Then it gives history again. With `--control` it sends 4,500, so the tray does not fill.
"""

import asyncio

from aiohttp import web
from fed import CONTROL, arrives, history, main, state
from forkcheck.common import member
from forkcheck.graph import Event
from forkcheck.listener import _Handlers
from promises.client import Device, eventually, open_session
from promises.cluster import running
from promises.peer import Peer, listening
from rigs.launch import next_address

refusing = set()


def guarded(handler):
    async def answer(self, request):
        return web.json_response({"errcode": "M_FORBIDDEN"}, status=403) if refusing else await handler(self, request)

    return answer


for each in ("event", "missing_events", "backfill", "state_ids", "state", "event_auth"):
    setattr(_Handlers, each, guarded(getattr(_Handlers, each)))


async def case() -> str | None:
    name = next_address()
    async with open_session() as session, running(single=True, log=0, store=0, sync=0, peers={name: f"http://{name}"}) as cluster:
        async with listening(peer := Peer(session, name, cluster.urls[0], cluster.name, 11)):
            ann, bob, cy = await Device.register(session, cluster.urls[0], "ann"), f"@bob:{name}", f"@cy:{name}"
            tip, events = await peer.join(room := await ann.create_room(), bob), []
            for n in range(4500 if CONTROL else 5500):
                made = peer.build([tip], bob, None, {"body": str(n)})
                events.append(tip := Event(made.id, made.pdu, tip.state_after()))
                if n == 4000:
                    events.append(peer.build([tip], cy, member(cy), {"membership": "join"}))
            refusing.add(True)
            for at in range(1, len(events), 50):
                await peer.transact(events[at : at + 50], [])
            await asyncio.sleep(2)
            refusing.clear()
            assert await arrives(ann, room, tip.id, 120)
            listed = len(await history(ann, room))

            async def has_cy() -> bool:
                return member(cy) in await state(ann, room)

            if not await eventually(has_cy, 75, 1):
                return f"{listed} events have come back, but Cy is no member"


main(case)
