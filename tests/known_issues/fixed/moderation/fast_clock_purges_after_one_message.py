"""`purge-history --keep-days 30` keeps a message of today, also while the clock is a year ahead (docs/retention.md).

Ann writes, the clock jumps, and she writes again. The server has no policy and is in its first hour, as after any upgrade.
With `--control` she does not write again.
"""

from keeping_kit import DAY, clock, restart_at
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "today")
        await restart_at(site, 365 * DAY)
        await site.in_order()
        if not CONTROL:
            await say(ann, room, "a moment later")
        with clock(365 * DAY):
            print(await site.admin("rooms", "purge-history", room, "--keep-days", 30, "--for-good"))
        return ["the message is gone"] * ("today" not in await bodies(ann, room))


run(main)
