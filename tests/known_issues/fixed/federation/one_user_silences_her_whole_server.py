"""No user within the limits stops the others (docs/limits.md), and an honest server is heard while there is room.

a.test behaves as if its disk had 300 MiB. Ann has 25 devices there, which fetch and acknowledge their mail. Eve of b.test sends
to-device messages of 60 KB to all of them, at most 15 MB, which is less than any account's quota. Then she stops.
Bob of b.test, who has nothing to do with that, writes to Ann. His message must arrive. With `--control` Eve sends five.
"""

import asyncio

from fed import CONTROL, arrives, join, main, must_arrive, network, say
from promises.client import Device


async def case() -> str | None:
    async def read_mail(device: Device) -> None:
        while True:
            answer = await device.must("GET", "/sync?timeout=0" + tokens.get(device.id, ""))
            tokens[device.id] = "&since=" + answer["next_batch"]
            if not answer.get("to_device", {}).get("events"):
                return

    def statuses() -> list[int]:
        return [it.status for it in net.calls if it.is_a("b.test", "a.test", "send/")]

    tokens: dict[str, str] = {}
    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 300\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, bob, eve = await net.user("a.test", "ann"), await net.user("b.test", "bob"), await net.user("b.test", "eve")
        devices = [ann] + [await ann.another() for _ in range(24)]
        room = await ann.create_room()
        await join(bob, room, "a.test")
        await must_arrive(ann, room, await say(bob, room, "before"))
        sent = 0
        while sent < (5 if CONTROL else 250) and 429 not in statuses():
            for _ in range(5):
                sent += 1
                await eve.must("PUT", f"/sendToDevice/org.example/{sent}", {"messages": {ann.user: {"*": {"a": "x" * 60_000}}}})
            await net.quiet(0.2)
            await asyncio.gather(*map(read_mail, devices))
        await asyncio.gather(*map(read_mail, devices))
        if not await arrives(ann, room, await say(bob, room, "after"), 75):
            await say(ann, room, "there is room for my own")
            used = sum(it.stat().st_blocks for it in cluster.folder.rglob("*")) >> 11
            return f"Eve sent {sent * 60} KB, all read. Bob is not heard: b.test gets {statuses()[-3:]}, with {used} of 300 MiB in use"


main(case)
