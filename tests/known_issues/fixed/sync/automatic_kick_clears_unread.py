"""Unread counts follow the user's push rules and receipts, and no other server can clear them.

Ann closes her room, and Bob mentions her three times. His next message cites a join and a change of name that crossed the closing,
so her server kicks that joiner in her name. The fault is that her counts fall, although she has read nothing.
With `--control` Bob cites only the tip.
"""

import aiohttp
from forkcheck.common import member

from sync.common import CONTROL, federated, run, section, set_state, sync


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        mal, old = f"@mal:{it.peer.name}", it.tip
        for name in ("M", "Mal"):
            old = it.peer.build([old], mal, member(mal), {"membership": "join", "displayname": name})
        tip = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))
        for _ in range(3):
            await it.deliver(tip := it.peer.build([tip], it.bob, None, {"body": "look", "m.mentions": {"user_ids": [it.ann.user]}}))
        assert section(await sync(it.ann), it.room)["unread_notifications"]["highlight_count"] == 3
        await it.deliver(it.peer.build([tip] if CONTROL else [tip, old], it.bob, None, {"body": "hello"}))
        counts = section(await sync(it.ann), it.room)["unread_notifications"]
        if counts["highlight_count"] != 3:
            return f"Ann has read none of three mentions, and her counts are {counts}"


run(case)
