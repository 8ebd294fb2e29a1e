"""A bridge gets each event under one id, also if recovery is forced while its transaction is full.

A bridge returns to a backlog of several transactions. The log dies as it takes the first, and loses its disk.
In a second play, a partition splits after that transaction was stored.

--control: the log keeps its disk.
"""

from collections import Counter

from aiohttp import web
from lost_log import force_over_empty_log
from ops import in_room, run, say, sites
from warden_kit import Bridge, soon


async def play(splits: bool) -> list[str]:
    class Fatal(Bridge):
        has_killed = has_refused = takes_full = False

        async def take(self, call: web.Request) -> web.Response:
            is_full = (call.content_length or 0) > 500_000
            if is_full and not self.takes_full:
                self.has_refused = True
                return web.json_response({}, status=503)
            if is_full and not self.has_killed:
                site.kill("log-1")
                self.has_killed = True
            return await super().take(call)

    async with sites() as (site,), Fatal() as bridge:
        await site.launch("log-1", "store-1", "sync-1")
        bot, ann = await bridge.add(site), await site.user("ann")
        rooms = [await ann.create_room() for _ in range(8)]
        for room in rooms:
            await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, rooms[0], "first"))
        bridge.is_down = True
        sent = [await say(ann, rooms[nth % 8], f"{nth}" + "x" * 50_000) for nth in range(40)]
        bridge.is_down = False
        if not await soon(lambda: bridge.has_refused, 30):
            raise RuntimeError("no transaction was full")
        if splits:
            await site.must("split", "partition-0")
            await site.in_order()
        bridge.takes_full = True
        if not await soon(lambda: any(len(it["events"]) > 10 for it in bridge.taken.values()), 30):
            raise RuntimeError("the full transaction was not repeated")
        await force_over_empty_log(site)
        await bridge.must_get(await say(ann, rooms[0], "later"))
        counts = Counter(it["event_id"] for it in bridge.listed())
        wrong = [counts[event] for event in sent if counts[event] != 1]
        return [f"messages came under {wrong} ids"] * bool(wrong)


async def main() -> list[str]:
    return await play(splits=False) + await play(splits=True)


run(main)
