"""A suspended user can redact their own message. This one does so by `/send`, and the control by `/redact`."""

from door_kit import node
from forkcheck.common import escape
from ops import CONTROL, in_room, run, say


async def main() -> list[str]:
    async with node() as (site, _):
        ann = await site.user("ann")
        event = await say(ann, room := await ann.create_room(), "oops")
        await site.must("accounts", "suspend", "ann")
        path = f"redact/{escape(event)}/1" if CONTROL else "send/m.room.redaction/1"
        reply = await ann.call("PUT", in_room(room, path), {"redacts": event})
        return [f"her own redaction gets {reply}"] * (reply.status != 200)


run(main)
