"""One odd event does not fail its transaction.

A transaction that is not written in canonical JSON holds a message of 200 levels and a plain one. With `--control` it has 20.
"""

from forkcheck.common import Refused

from sync.common import CONTROL, federated, read, run


async def case(session) -> str | None:
    async with federated(session) as it:
        content = {}
        for _ in range(20 if CONTROL else 200):
            content = {"z": 1, "a": content}
        events = [it.peer.build([it.tip], it.bob, None, content), it.message(it.tip, "plain")]
        try:
            await it.peer.transact(events, [])
        except Refused as refusal:
            return f"the transaction got {refusal.status}"
        return None if await read(it.ann, it.room, events[1].id) else "the plain message is not shown"


run(case)
