"""Paging back gives all of a remote room's history, or a refusal: never a silent end.

a.test behaves as if its disk had 256 MiB. Ann joins Eve's room of 1,000 messages of 40 kB on b.test, and pages back. Nothing fails.
The fault is that /messages answers 200 throughout and ends, but lacks messages. With `--control` the disk has 4 GiB.
"""

from fed import CONTROL, in_room, join, main, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", f"[node]\ndisk_quota_mib = {4096 if CONTROL else 256}\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, eve = await net.user("a.test", "ann"), await net.user("b.test", "eve")
        room = await eve.create_room()
        for n in range(1000):
            await say(eve, room, f"{n} " + "x" * 40_000)
        await join(ann, room, "b.test")
        got, start = 0, ""
        while (page := await ann.call("GET", in_room(room, f"messages?dir=b&limit=50{start}"))).status == 200:
            got += sum(it["type"] == "m.room.message" for it in page.body["chunk"])
            if "end" not in page.body:
                return f"her pages all got 200, and ended with {got} of 1000 messages" if got < 1000 else None
            start = "&from=" + escape(page.body["end"])
        assert page.status == 503 and not CONTROL, page
        await join(ann, await eve.create_room(), "b.test")
    return None


main(case)
