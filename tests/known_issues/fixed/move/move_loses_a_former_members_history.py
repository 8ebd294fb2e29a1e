"""A series of passes ends as one pass would: a former member reads what was said during her stay.

Cat joins a room that Zed's server shares, speaks and is kicked. Synapse purges all that, a pass copies the room, and Synapse
fetches the history again. With --control it does so before the first pass.
"""

import asyncio

from fed import CONTROL, act, has, history, join, main, must_arrive, say
from federated_move import moving
from forkcheck.common import escape
from promises.client import request


async def case() -> str | None:
    async with moving() as move:
        ann, cat = [await move.net.user(move.name, name) for name in ("ann", "cat")]
        zed = await move.net.user(move.others[0], "zed")
        move.sql(f"UPDATE users SET admin = 1 WHERE name = '{ann.user}'")
        room = await ann.create_room(preset="private_chat", invite=[cat.user, zed.user])
        for user in zed, cat:
            await join(user, room, move.name)
        own = await say(cat, room, "rude")
        await act(ann, room, "kick", cat)
        await say(ann, room, "old")
        await must_arrive(zed, room, kept := await say(ann, room, "kept"))
        purge = f"{ann.url}/_synapse/admin/v1/purge_history/{escape(room)}/{escape(kept)}"
        assert (await request(move.net.session, "POST", purge, ann.token, {"delete_local_events": True})).status == 200
        await asyncio.sleep(3)
        if not CONTROL:
            await move.copy()
        for _ in range(2):
            await history(ann, room)
            await move.settled()
        ann, cat = await move.finish(ann, cat)
        assert await has(ann, room, own), "Synapse has not fetched it"
        page = await cat.call("GET", f"/rooms/{escape(room)}/messages?dir=b")
        assert page.status in (200, 403), page
        return "she is refused the room's history" if page.status == 403 else None


main(case)
