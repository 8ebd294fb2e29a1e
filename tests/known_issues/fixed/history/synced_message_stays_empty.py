"""A server cannot keep another server's message from a device that syncs.

Bob's server passes on Cat's message without its content, while her server cannot give it. Ann syncs, and then
Cat's server sends it whole. Her next sync must be `limited`, so that she pages to it. With `--control` hers sends it first.
"""

from dataclasses import replace

import aiohttp
from forkcheck.common import escape

from sync.common import CONTROL, CannotTell, federated, run, section, sync


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        cat = f"@cat:{it.third.name}"
        whole = it.third.build([await it.third.join(it.room, cat)], cat, None, {"body": "hello"})
        del it.third.graph.events[whole.id]
        if CONTROL:
            await it.third.send([whole])
        await it.deliver(replace(whole, pdu=whole.pdu | {"content": {}}))
        first = await sync(it.ann)
        it.third.graph.add(whole)
        if errors := await it.third.send([whole]):
            raise CannotTell(f"the message was turned down: {errors}")
        later = section(await sync(it.ann, first["next_batch"]), it.room).get("timeline", {})
        events = section(first, it.room)["timeline"]["events"] + later.get("events", [])
        if later.get("limited"):
            events += (await it.ann.must("GET", f"/rooms/{escape(it.room)}/messages?dir=b&from={later['prev_batch']}"))["chunk"]
        return None if any(event["content"].get("body") == "hello" for event in events) else "no sync leads to the message's content"


run(case)
