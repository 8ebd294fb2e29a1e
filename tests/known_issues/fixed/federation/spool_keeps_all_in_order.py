"""What another server got 202 for while its partition was down arrives once that is back, once and in order.

Three of six stores are killed. A server goes on sending transactions, each with a message for a room that they held, and a to-device
message for one of their users and for a healthy one. None is repeated. Meanwhile both workers crash, and later the stores return.
Each must get 202, or else 200 and show at once.
With `--control` no store is killed.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import Refused, escape
from outage import Neighbour, staged
from promises.client import Device, eventually
from promises.peer import listening
from rigs.launch import next_address


async def main() -> tuple[bool, str]:
    names = [next_address() for _ in range(20)]
    async with staged(peers={it: f"http://{it}" for it in names}) as stage:
        name, cluster = next(it for it in names if not stage.is_doomed(it)), stage.cluster
        async with listening(peer := Neighbour(stage.session, name, cluster.urls[0], "tern.test", 11)):
            ann, dave, bob = await stage.user(), await stage.user(doomed=True), "@bob:" + name
            chain = [await peer.join(room := await stage.room(dave, doomed=True), bob)]

            async def send() -> bool:
                nth = len(chain)
                chain.append(peer.build(chain[-1:], bob, None, {"body": str(nth)}))
                messages = {it.user: {"*": {"nth": nth}} for it in (ann, dave)}
                content = {"sender": bob, "type": "m.test", "message_id": str(nth), "messages": messages}
                try:
                    assert not await peer.transact(chain[-1:], [{"edu_type": "m.direct_to_device", "content": content}])
                except Refused as refusal:
                    return refusal.status == 202
                return await is_whole()

            async def mail(device: Device) -> list[int]:
                return [it["content"]["nth"] for it in (await device.sync()).get("to_device", {}).get("events", [])]

            async def held() -> list[list[int]]:
                page = (await dave.must("GET", f"/rooms/{escape(room)}/messages?dir=f&limit=200"))["chunk"]
                return [await mail(ann), await mail(dave), [int(it["content"]["body"]) for it in page if "body" in it["content"]]]

            async def is_whole() -> bool:
                return await held() == [list(range(1, len(chain)))] * 3

            await stage.strike(0 if CONTROL else 3)
            for _ in range(60):
                if not await send():
                    return True, f"transaction {len(chain) - 1} was refused, or got 200 and did not show"
            assert len(await mail(ann)) == 60, "the healthy user's mail waits"
            for worker in cluster.with_role("sync"):
                worker.kill()
                worker.start()
            await cluster.listening(60)
            healing = asyncio.create_task(stage.heal())
            for _ in range(39):
                if not await send():
                    await healing
                    return True, f"transaction {len(chain) - 1} was refused, or got 200 and did not show"
                await asyncio.sleep(0.1)
            await healing
            return not await eventually(is_whole, 30, 0.5), f"of 99, these many came: {[len(it) for it in await held()]}"


verdict(main)
