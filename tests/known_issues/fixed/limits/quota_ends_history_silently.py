"""Paging back gives all of a remote room's history, or a refusal: never a silent end.

a.test behaves as if its disk had 256 MiB. Ann joins Eve's room of 1,000 messages of 40 kB on b.test, and pages back. Nothing fails.
The fault is that /messages answers 200 throughout and ends, but lacks messages. With `--control` the disk has 4 GiB.

With her quota spent she joins another room. She must get the messages that came since, by a page that asks for more, and in a context.
"""

from fed import CONTROL, in_room, join, main, must_arrive, network, say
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
        room = await eve.create_room()
        await say(eve, room, "before her join")
        await join(ann, room, "b.test")
        said = [await say(eve, room, str(n)) for n in range(3)]
        await must_arrive(ann, room, said[-1])
        page = await ann.call("GET", in_room(room, "messages?dir=b&limit=20"))
        if page.status != 200 or not set(said) <= {it["event_id"] for it in page.body["chunk"]} or "end" not in page.body:
            return f"a page of messages that a.test holds gets {page}"
        for event in page.body["chunk"]:
            if (context := await ann.call("GET", in_room(room, f"context/{escape(event['event_id'])}"))).status != 200:
                return f"the context of an event that a.test holds gets {context}"
    return None


main(case)
