"""An honest server is heard while there is room (docs/limits.md, "Quota").

a.test behaves as if its disk had 1,000 MiB, of which something else has taken 500. Ann's 25 devices fetch and acknowledge their mail.
Eve of b.test sends them 300 MB in all, so never over 8 MB is held. No transaction of b.test may be refused.
With `--control` she sends 8 MB.
"""

import asyncio
import os

from fed import CONTROL, main, network
from promises.client import Device


async def case() -> str | None:
    async def read_mail(device: Device) -> None:
        while True:
            answer = await device.must("GET", "/sync?timeout=0" + tokens.get(device.id, ""))
            tokens[device.id] = "&since=" + answer["next_batch"]
            if not answer.get("to_device", {}).get("events"):
                return

    tokens: dict[str, str] = {}
    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 1000\n"))
        with (node.data / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, 500 << 20)
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, eve = await net.user("a.test", "ann"), await net.user("b.test", "eve")
        devices = [ann] + [await ann.another() for _ in range(24)]
        for sent in range(1, 6 if CONTROL else 201):
            mail = {ann.user: {"*": {"a": "x" * 60_000}}}
            await eve.must("PUT", f"/sendToDevice/org.example/{sent}", {"messages": mail})
            if sent % 5 == 0:
                await net.quiet(0.2)
                await asyncio.gather(*map(read_mail, devices))
                if refusals := {it.status for it in net.calls if it.is_a("b.test", "a.test", "send/")} & {429, 503}:
                    return f"after {sent} messages, all read, b.test gets {refusals}"
    return None


main(case)
