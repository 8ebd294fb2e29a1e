"""A bridge gets no event under two ids.

A bridge is down while Ann speaks twice, and a backup is taken. It then takes both messages, and the backup is restored.
With --control the server only restarts.
"""

from ops import CONTROL, in_room, run, say, sites
from warden_kit import Bridge, soon


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        await site.launch("node-1")
        bot, ann = await bridge.add(site), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, room, "hello"), 90)
        bridge.is_down, calls = True, len(bridge.calls)
        await say(ann, room, "this transaction is refused")
        assert await soon(lambda: len(bridge.calls) > calls, 90)
        waiting = await say(ann, room, "this is in none yet")
        await site.must("backup", site.folder / "backup")
        bridge.is_down = False
        await bridge.must_get(waiting, 90)
        await site.stop()
        if not CONTROL:
            site.wipe("node-1")
            await site.must("restore", site.folder / "backup", "--take-over", on="node-1")
        site.start()
        await site.in_order()
        await bridge.must_get(await say(ann, room, "later"), 90)
        copies = [it["event_id"] for it in bridge.listed()].count(waiting)
        return [f"the message came under {copies} ids"] * (copies > 1)


run(main)
