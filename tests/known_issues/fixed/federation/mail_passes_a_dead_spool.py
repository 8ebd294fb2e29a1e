"""One server's to-device messages for one user arrive in order.

Three of six stores are paused, and a message for one of their users is spooled on the other three. Then those die, the first three
resume, and the worker restarts. A second message must be refused, or else come after the first. Another server's must pass.
With `--control` the worker does not restart.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import Refused
from outage import Neighbour, staged
from promises.client import eventually
from promises.peer import listening
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    names = [next_address() for _ in range(2)]
    async with staged(log=1, sync=1, peers={it: f"http://{it}" for it in names}) as stage:
        cluster, dave = stage.cluster, await stage.user(doomed=True)
        first, second = (Neighbour(stage.session, name, cluster.urls[0], "tern.test", 11) for name in names)
        async with listening(first), listening(second):

            async def is_taken(nth: int, peer: Neighbour = first) -> bool:
                content = {"sender": "@bob:" + names[peer is second], "type": "m.test", "message_id": str(nth)}
                edu = {"edu_type": "m.direct_to_device", "content": content | {"messages": {dave.user: {"*": {"nth": nth}}}}}
                try:
                    await peer.transact([], [edu])
                except Refused as refusal:
                    return refusal.status == 202
                except TimeoutError:
                    return False
                return True

            async def mail() -> list[int]:
                return [it["content"]["nth"] for it in (await dave.sync()).get("to_device", {}).get("events", [])]

            async def is_whole() -> bool:
                return len(await mail()) == 3

            for store in stage.trio:
                store.pause()
            assert await eventually(lambda: is_taken(1), 60, 0.2)
            for store in sorted(cluster.with_role("store"), key=lambda it: it in stage.trio):
                store.resume() if store in stage.trio else store.kill()
            if not CONTROL:
                await stage.restart_workers()
            assert await eventually(lambda: is_taken(0, second), 60, 0.2), "another server's mail waits"
            sending = asyncio.create_task(is_taken(2))
            await asyncio.wait([sending], timeout=3)
            for store in cluster.with_role("store"):
                store.process or store.start()
            assert await sending or await eventually(lambda: is_taken(2), 60, 0.2)
            assert await eventually(is_whole, 60, 0.2)
            came = [it for it in await mail() if it]
            return came != [1, 2], f"the first server's came as {came}"


verdict(main)
