"""`purge-history --keep-days 30` keeps a message of today, also while the clock is a year ahead.

With `--control` the clock is right.
"""

from keeping_kit import DAY, clock, restart_at
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "today")
        ahead = 0 if CONTROL else 365 * DAY
        await restart_at(site, ahead)
        await site.in_order()
        with clock(ahead):
            print(await site.admin("rooms", "purge-history", room, "--keep-days", 30, "--for-good"))
        return ["the message is gone"] * (await bodies(ann, room) != ["today"])


run(main)
