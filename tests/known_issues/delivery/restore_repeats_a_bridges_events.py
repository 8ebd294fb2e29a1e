"""A bridge gets an event again only under the same transaction id (docs/bridges.md).

A backup is made while the bridge refuses one message, and is owed a second. It comes back and takes both. Then the backup is restored.
With `--control` the server is only restarted.
"""

from aiohttp import web
from bridge_kit import Bridge, listening, soon
from fed import CONTROL, join, main, say
from ops import sites


class Refusing(Bridge):
    refused = ""

    async def take(self, call: web.Request) -> web.Response:
        self.refused += await call.text() if self.is_down else ""
        return await super().take(call)


async def case() -> str | None:
    async with sites() as [site], listening(Refusing()) as bridge:
        await site.launch("node-1")
        bot, ann = await bridge.add(site, site.session), await site.user("ann")
        await join(bot, room := await ann.create_room(), site.name)
        bridge.is_down = True
        first = await say(ann, room, "first")
        assert await soon(lambda: bridge.refused, 60)
        second = await say(ann, room, "second")
        await site.must("backup", site.folder / "backup")
        bridge.is_down = False
        await bridge.must_get(second, 60)
        if CONTROL:
            await site.stop()
            site.start()
            await site.in_order()
        else:
            await site.restore(site.folder / "backup")
        await bridge.must_get(await say(ann, room, "we are back"), 60)
        counts = [sum(it["event_id"] == event for it in bridge.listed("events")) for event in (first, second)]
        return None if counts == [1, 1] else f"the two messages came under {counts} ids"


main(case)
