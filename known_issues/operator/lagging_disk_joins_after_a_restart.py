"""When the newer disks return, also one at a time, the refusals end.

The own disk of store-1 lags. All three stores run on old copies, and history is lost. Store-1 gets its own disk back, and the other
two are restarted once, still on the old copies. Then they get their newer disks too. `--control` leaves that restart out.
"""

import asyncio
import json
import signal

from ops import CONTROL, bodies, in_room, run, say, sites

STORES = ["store-1", "store-2", "store-3"]


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", *STORES, "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()

        async def problems(seconds: int) -> list[str]:
            await site.admin("status", "--wait", seconds)
            return json.loads((await site.admin("status", "--json"))[1])["problems"]

        await site.stop(STORES[0])
        for name in STORES[1:]:  # As a snapshot of its volume would.
            site.nodes[name].process.send_signal(signal.SIGSTOP)
        site.copy_disks(*STORES)
        for name in STORES[1:]:
            site.nodes[name].process.send_signal(signal.SIGCONT)
        texts = [f"late{n}" for n in range(10)]
        for text in texts:
            await say(ann, room, text)
        await site.stop(*STORES)
        for name in STORES:
            site.data(name).rename(site.folder / name / "newer")
        site.roll_back(*STORES)
        site.start(*STORES)
        lost = await problems(3)
        print("on the old disks:", lost)
        if not any("history is lost" in it for it in lost):
            raise RuntimeError("the rollback was not noticed")

        for name in STORES:
            await site.stop(name)
            site.wipe(name)
            (site.folder / name / "newer").rename(site.data(name))
            site.start(name)
            await asyncio.sleep(2)
            if name == STORES[0] and not CONTROL:
                await site.stop(*STORES[1:])
                site.start(*STORES[1:])
                await asyncio.sleep(3)
        left = await problems(12)
        if left:
            reply = await ann.call("GET", in_room(room, "messages?dir=b"), None, 15)
            return [f"every store has its newer disk, and the room gives {reply.status}: {left}"]
        return [] if await bodies(ann, room) == texts else ["acknowledged messages are gone"]


run(main)
