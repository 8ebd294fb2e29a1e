"""limits.md: a page of history holds at most 4 MiB, or else is shorter and has a token to go on from.

A member sends 300 short messages, and then edits each once to a text of 60 KB. One page of /messages, from the room's
start, must then stay near 4 MiB, and paging on must reach every message. With --control the long texts are ordinary
messages instead of edits.
"""

import json

from forkcheck.common import escape
from promises.client import Device, open_session

from stress.common import CONTROL, run, running

MESSAGES, ALLOWED = 300, 6 << 20


async def case() -> str | None:
    async with running(single=True) as cluster, open_session() as session:
        alice = await Device.register(session, cluster.urls[0], "alice")
        room = f"/rooms/{escape(await alice.create_room())}"

        async def send(name: str, content: dict) -> str:
            return (await alice.must("PUT", f"{room}/send/m.room.message/{name}", content))["event_id"]

        short = [await send(f"short{n}", {"msgtype": "m.text", "body": "..."}) for n in range(MESSAGES)]
        for n, original in enumerate(short):
            content = {"msgtype": "m.text", "body": "*", "m.new_content": {"msgtype": "m.text", "body": "word " * 12_000}}
            relation = {} if CONTROL else {"m.relates_to": {"rel_type": "m.replace", "event_id": original}}
            await send(f"long{n}", content | relation)
        sizes, seen, start = [], set(), ""
        while not seen.issuperset(short):
            page = await alice.must("GET", f"{room}/messages?dir=f&limit=1000{start}")
            sizes.append(len(json.dumps(page, separators=(",", ":"))))
            seen |= {event["event_id"] for event in page["chunk"]}
            start = "&from=" + page["end"]
        print("bytes of each page:", sizes)
        return f"one page of history has {max(sizes) >> 20} MiB, where the limit is 4" if max(sizes) > ALLOWED else None


run(case)
