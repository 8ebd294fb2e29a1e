"""Once a fault has ended, every request is answered, and only a missing or wrong signature gets 401.

A server's key endpoint answers 502 for 125 s, while it sends a transaction each second. Just after the next failed fetch its keys are back.
A rightly signed transaction must then get 200 within 15 s. With `--control` the outage lasts 10 s.
"""

import asyncio
import time
from dataclasses import dataclass

from aiohttp import web
from cases import CONTROL, verdict
from forkcheck.common import Json, Refused
from promises.client import open_session
from promises.cluster import running
from promises.peer import Peer, listening
from rigs.launch import next_address


@dataclass
class Returning(Peer):
    down_until: float = 0
    back_at: float | None = None

    def key_document(self) -> Json:
        if self.back_at:
            return super().key_document()
        if time.monotonic() > self.down_until:
            self.back_at = time.monotonic()
        raise web.HTTPBadGateway


async def main() -> tuple[bool, str]:
    name = next_address()
    async with open_session() as session, running(single=True, peers={name: f"http://{name}"}) as cluster:
        peer = Returning(session, name, cluster.urls[0], cluster.name, 11, down_until=time.monotonic() + (10 if CONTROL else 125))
        statuses = set()
        async with listening(peer):
            for _ in range(400):
                try:
                    await peer.transact([], [])
                    break
                except Refused as refusal:
                    statuses |= {refusal.status} if peer.back_at else set()
                await asyncio.sleep(1)
        assert peer.back_at, "its keys were not asked for again"
        waited = time.monotonic() - peer.back_at
        return waited > 15, f"with its keys back, the server got {sorted(statuses)} for {waited:.0f} s"


verdict(main)
