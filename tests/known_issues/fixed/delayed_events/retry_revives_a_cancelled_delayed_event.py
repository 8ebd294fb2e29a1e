"""An acknowledged cancel holds, and a retry has no second effect.

Ann schedules a message with a transaction id, and cancels it. She schedules and cancels 101 others. Then the first request
is repeated. The cancelled message must not be sent.

--control schedules and cancels only 10 others.
"""

import asyncio

from ops import CONTROL, in_room, run, sites
from promises.client import Reply, request


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()

        async def schedule(name: str) -> Reply:
            body = {"delay_ms": 4000, "content": {"msgtype": "m.text", "body": name}}
            return await ann.call("PUT", in_room(room, f"delayed_event/m.room.message/{name}"), body)

        for name in ["first", *map(str, range(10 if CONTROL else 101))]:
            url = f"{ann.url}/_matrix/client/v1/delayed_events/{(await schedule(name)).body['delay_id']}/cancel"
            if (reply := await request(site.session, "POST", url, ann.token, {})).status != 200:
                raise RuntimeError(f"the cancel gets {reply}")
        print("the retry gets", await schedule("first"))
        await asyncio.sleep(7)
        page = await ann.must("GET", in_room(room, "messages?dir=b"))
        return ["the cancelled message was sent"] * any(it["content"].get("body") == "first" for it in page["chunk"])


run(main)
