"""A user who is no longer in their room of notices is joined again by the next notice (moderation.md).

That room is purged and unblocked. With `--control` Ann only leaves it.
"""

from cases import CONTROL, run
from lone import lone
from ops import in_room


async def case() -> str | None:
    async with lone() as site:
        ann = await site.user("ann")
        await site.must("notice", "--to", "ann", "meant for somebody else")
        [room] = (await ann.must("GET", "/joined_rooms"))["joined_rooms"]
        if CONTROL:
            await ann.must("POST", in_room(room, "leave"), {})
        else:
            await site.must("rooms", "purge", room, "--for-good")
            await site.must("rooms", "unblock", room)
        _, output = await site.admin("notice", "--to", "ann", "we move on Saturday")
        return None if "we move on Saturday" in str(await ann.sync()) else f"Ann lacks the notice: {output!r}"


run(case)
