"""Never late: delayed state fails if its user has set that key since it was too late to cancel (docs/calls.md).

Sixty pieces of delayed state fall due, and a worker hangs in the midst of that. Whoever is told that it is too late to cancel sets
the key at another, which hung just before. That resumes within 2 s, but reaches the log only later. No acknowledged value may be replaced.
With `--control` it reaches the log at once.
"""

import asyncio
import signal
import time

from ops import CONTROL, in_room, run, sites
from promises.client import Device, request

KEY = "state/org.example.call/"


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1", "sync-2")
        node, worker, sender = (site.nodes[name] for name in ("node-1", "sync-1", "sync-2"))
        users = [await site.user(f"ann{n}") for n in range(12)]
        seats = [(user, await user.create_room()) for _ in range(5) for user in users]

        async def schedule(user: Device, room: str, due: float) -> str:
            delay = max(1, int((due - time.monotonic()) * 1000))
            return (await user.must("PUT", in_room(room, f"{KEY}?org.matrix.msc4140.delay={delay}"), {"left": str(due)}))["delay_id"]

        async def is_too_late(user: Device, name: str) -> bool:
            url = f"http://{node.client_listen}/_matrix/client/v1/delayed_events/{name}/cancel"
            return (await request(site.session, "POST", url, user.token, {})).status == 409

        async def is_replaced(user: Device, room: str) -> bool:
            url = f"http://{worker.client_listen}/_matrix/client/v3{in_room(room, KEY)}"
            reply = await request(site.session, "PUT", url, user.token, {"back": str(time.time())})
            await asyncio.sleep(4)
            return reply.status == 200 and "left" in await user.must("GET", in_room(room, KEY))

        for _ in range(8):
            due = time.monotonic() + 3
            names = await asyncio.gather(*(schedule(*seat, due + n * 0.003) for n, seat in enumerate(seats)))
            await asyncio.sleep(due - time.monotonic())
            worker.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.2)
            sender.process.send_signal(signal.SIGSTOP)
            late = await asyncio.gather(*(is_too_late(user, name) for (user, _), name in zip(seats, names, strict=True)))
            writes = asyncio.gather(*(is_replaced(*seat) for seat, it in zip(seats, late, strict=True) if it))
            if not CONTROL:
                node.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.2 if CONTROL else 1.6)
            worker.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.6)
            node.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(1)
            sender.process.send_signal(signal.SIGCONT)
            if count := sum(await writes):
                return [f"delayed state landed over {count} acknowledged writes"]
    return []


run(main)
