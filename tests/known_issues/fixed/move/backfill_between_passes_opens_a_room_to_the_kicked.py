"""After a move, nobody reads what was said after their kick, and no event precedes one that it cites.

1. Cat joins Ann's private room, which Zed's server shares, and is kicked. Ann then says "old", "kept" and "secret".
2. Synapse purges the history before "kept", as a retention policy would. A pass of the move copies the room.
3. Ann scrolls back, so Synapse fetches the purged history from Zed's server. The last pass follows.
4. Cat could not read "secret" on Synapse, and must not on Halyard.

With --control Ann scrolls back before the first pass. With --forgotten Cat forgets the room, so that it does not wait for the last pass.
"""

# Also: --forgotten

import asyncio
import sys

from fed import CONTROL, act, has, history, join, main, must_arrive, say
from federated_move import moving
from forkcheck.common import escape
from promises.client import Device, request


async def texts(user: Device, room: str) -> list[str]:
    return [it["content"]["body"] for it in await history(user, room) if "body" in it["content"]]


async def case() -> str | None:
    async with moving() as move:
        net, [far] = move.net, move.others
        ann, cat, zed = await net.user(move.name, "ann"), await net.user(move.name, "cat"), await net.user(far, "zed")
        move.sql(f"UPDATE users SET admin = 1 WHERE name = '{ann.user}'")
        room = await ann.create_room(preset="private_chat", invite=[cat.user, zed.user])
        await join(zed, room, move.name)
        for number in range(3):
            await say(ann, room, f"hello {number}")
        await join(cat, room, move.name)
        await say(cat, room, "rude")
        await act(ann, room, "kick", cat)
        if "--forgotten" in sys.argv:
            await act(cat, room, "forget")
        await say(ann, room, "old")
        kept = await say(ann, room, "kept")
        await must_arrive(zed, room, secret := await say(ann, room, "secret"))
        purge = f"{ann.url}/_synapse/admin/v1/purge_history/{escape(room)}/{escape(kept)}"
        assert (reply := await request(net.session, "POST", purge, ann.token, {"delete_local_events": True})).status == 200, reply
        await asyncio.sleep(3)
        if not CONTROL:
            await move.copy()
        await texts(ann, room)
        await move.settled()
        before = await texts(ann, room)
        assert before[-5:] == ["hello 2", "rude", "old", "kept", "secret"] and not await has(cat, room, secret), before
        await move.copy()
        ann, cat = await move.finish(ann, cat)
        faults = ["the kicked user reads a message from after her kick"] * await has(cat, room, secret)
        if (last := (await history(ann, room))[-1])["event_id"] != secret:
            faults.append(f"the room's last event is now an earlier {last['type']}")
        return "; ".join(faults)


main(case)
