"""Someone who is no longer in a room is not shown typing in it.

Bob starts a notice of 60 s and leaves, or with `--ban` is banned. Within 5 s Ann's syncing device must show nobody
typing, and so must an initial sync. With `--control` Bob stays, and ends his notice himself.
"""

import sys

from common import CONTROL, CannotTell, ann_and_bob, join, run
from forkcheck.common import escape
from promises.client import eventually


def typists(answer, room, otherwise):
    events = answer.get("rooms", {}).get("join", {}).get(room, {}).get("ephemeral", {}).get("events", [])
    return next((event["content"]["user_ids"] for event in events if event["type"] == "m.typing"), otherwise)


async def case(session):
    async with ann_and_bob(session) as (ann, bob):
        room, since, shown = await ann.create_room(), None, []
        await join(bob, room)

        async def shows(wanted):
            nonlocal since, shown
            answer = await ann.sync(since)
            since, shown = answer["next_batch"], typists(answer, room, shown)
            return shown == wanted

        notice = f"/rooms/{escape(room)}/typing/{escape(bob.user)}"
        await bob.must("PUT", notice, {"typing": True, "timeout": 60_000})
        if not await eventually(lambda: shows([bob.user]), 5):
            raise CannotTell("Bob was never shown typing")
        if CONTROL:
            await bob.must("PUT", notice, {"typing": False})
        elif "--ban" in sys.argv[1:]:
            await ann.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": bob.user})
        else:
            await bob.must("POST", f"/rooms/{escape(room)}/leave", {})
        await eventually(lambda: shows([]), 5)
        fresh = typists(await ann.sync(), room, [])
        return f"after 5 s the device shows {shown} typing, and an initial sync {fresh}" if shown or fresh else None


run(case)
