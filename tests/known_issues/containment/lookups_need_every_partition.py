"""A partition that is down holds up only those who need its rooms or accounts.

Three of six stores are killed. A user, her public room and its alias are on healthy partitions, and the dead ones hold no alias
and no listed room. She must get the room's aliases, and the room directory. With `--control` no store is killed.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        room = await stage.room(ann := await stage.user())
        await ann.must("PUT", f"/directory/room/{escape(stage.name('#room{}:tern.test'))}", {"room_id": room})
        await ann.must("PUT", f"/directory/list/room/{escape(room)}", {"visibility": "public"})
        if not CONTROL:
            await stage.strike(3)
        replies = await asyncio.gather(ann.call("GET", f"/rooms/{escape(room)}/aliases"), ann.call("GET", "/publicRooms"))
        return any(reply.status != 200 for reply in replies), f"the aliases and the directory got {replies}"


verdict(main)
