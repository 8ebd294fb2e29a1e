"""Unread counts are those of the messages as they now read.

Bob mentions Ann. His server then passes on Cat's mention of her without its content, and Cat's server sends it whole. Cat redacts it.
One mention is left. With `--control` Cat's server sends it first.
"""

from dataclasses import replace

import aiohttp
from common import CONTROL, CannotTell, federated, read, run, section, sync


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        cat, mention = f"@cat:{it.third.name}", {"msgtype": "m.text", "body": "Ann?", "m.mentions": {"user_ids": [it.ann.user]}}
        joined = await it.third.join(it.room, cat)
        await it.deliver(first := it.peer.build([await it.adopt(joined.id)], it.bob, None, mention))
        whole = it.third.build([await it.third.adopt(it.room, first.id)], cat, None, mention)
        del it.third.graph.events[whole.id]
        if CONTROL:
            await it.third.send([whole])
        await it.deliver(replace(whole, pdu=whole.pdu | {"content": {}}))
        it.third.graph.add(whole)
        await it.third.send([whole])
        since = (answer := await sync(it.ann))["next_batch"]
        print("restored:", await read(it.ann, it.room, whole.id), section(answer, it.room)["unread_notifications"])
        draft = it.third._draft([whole], cat, None, {"redacts": whole.id}, None) | {"type": "m.room.redaction"}
        if errors := await it.third.send([it.third.seal(draft, whole)]):
            raise CannotTell(f"the redaction was turned down: {errors}")
        counts = [section(await sync(it.ann, token), it.room).get("unread_notifications") for token in (since, None)]
        right = {"notification_count": 1, "highlight_count": 1}
        return None if counts == [right, right] else f"Bob's mention is unread, but the next sync and a first one have {counts}"


run(case)
