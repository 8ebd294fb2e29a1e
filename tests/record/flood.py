"""Sends messages as fast as a cluster answers, and prints a record of them. It reads its orders from stdin, as JSON."""

import asyncio
import json
import os
import sys
import time
from itertools import count

from promises.client import API, request

from stage import Recorder, open_session


async def flood(url: str, seconds: float, at_once: int, rooms: dict[str, str]) -> None:
    """Each message is tried once. `rooms` has one for each access token."""
    recorder, numbers, end = Recorder(sys.stdout), count(), time.time() + seconds

    async def send(room: str, token: str) -> None:
        while (began := time.time()) < end:
            n = f"{os.getpid()}-{end:.0f}-{next(numbers)}"
            reply = await request(session, "PUT", f"{url}{API}/rooms/{room}/send/m.room.message/{n}", token, {"n": n, "body": "flood"}, 30)
            recorder.note("flood", began=began, room=room, n=n, status=reply.status, answer=reply.body)
            await asyncio.sleep(0.2 * (reply.status != 200))

    async with open_session() as session:
        await asyncio.gather(*(send(room, token) for token, room in rooms.items() for _ in range(at_once)))


if __name__ == "__main__":
    asyncio.run(flood(**json.load(sys.stdin)))
