"""erasure.md: redacted text is in no database file after seven days, also on an idle server.

Ann sends a delayed message and redacts it. The node restarts eight days on (by `faketime`), and runs for 45 s.
A backup made then, which copies its live rows, must not hold the text. With --control the message is not delayed.
"""

import asyncio
import secrets

from forkcheck.common import escape
from keeping_kit import DAY, restart_at
from ops import CONTROL, in_room, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, text = await site.user("ann"), secrets.token_hex(16)
        room = await ann.create_room()
        path = "send/m.room.message/1" + "?org.matrix.msc4140.delay=50" * (not CONTROL)
        await ann.must("PUT", in_room(room, path), {"msgtype": "m.text", "body": text})
        await asyncio.sleep(2)
        (event,) = (await ann.must("GET", in_room(room, "messages?dir=b&limit=1")))["chunk"]
        assert event["content"]["body"] == text
        await ann.must("PUT", in_room(room, f"redact/{escape(event['event_id'])}/2"), {})
        await restart_at(site, 8 * DAY)
        await asyncio.sleep(45)
        await site.must("backup", site.folder / "backup")
        holders = [it.name for it in (site.folder / "backup").iterdir() if text.encode() in it.read_bytes()]
        return [f"eight days after its redaction, the text is in a live row of {name}" for name in holders]


run(main)
