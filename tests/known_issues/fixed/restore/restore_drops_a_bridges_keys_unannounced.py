"""With `org.matrix.msc3202` a bridge is sent its devices' key counts when they change (docs/bridges.md).

A bridge's device, which never syncs, uploads 50 one-time keys. A backup is restored, which drops them all. The bridge
uploads new ones whenever it is told of a count of 0. Ten seconds after its next event, Ann claims a key to write to it.
She must get one. With `--control` the server is only restarted.
"""

import asyncio

from bridge_kit import Bridge, listening, soon
from fed import CONTROL, join, main, say
from ops import sites

COUNTS, KIND = "org.matrix.msc3202.device_one_time_keys_count", "signed_curve25519"


async def case() -> list[str]:
    async with sites() as [site], listening(Bridge()) as bridge:
        await site.launch("node-1")
        bot = await bridge.add(site, site.session, {"receive_ephemeral": True, "org.matrix.msc3202": True})
        ann = await site.user("ann")
        await join(bot, room := await ann.create_room(encrypted=True), site.name)
        assert (await bot.call("PUT", "/devices/BOT", {})).status == 201

        async def upload(name: str) -> None:
            await bot.must("POST", "/keys/upload?device_id=BOT", {"one_time_keys": {f"{KIND}:{name}{n}": f"{name}{n}" for n in range(50)}})

        def told() -> list[int]:
            return [it[COUNTS][bot.user]["BOT"][KIND] for it in bridge.taken.values() if COUNTS in it][-1:]

        await upload("old")
        assert await soon(lambda: told() == [50])
        await asyncio.sleep(2)
        if CONTROL:
            await site.stop()
            site.start()
            await site.in_order()
        else:
            await site.must("backup", site.folder / "backup")
            await site.restore(site.folder / "backup")
        await asyncio.sleep(1)
        await bridge.must_get(await say(ann, room, "we are back"))
        if await soon(lambda: told() == [0], 10):
            await upload("new")
        believed = told()
        if not (await ann.must("POST", "/keys/claim", {"one_time_keys": {bot.user: {"BOT": KIND}}}))["one_time_keys"]:
            return f"Ann got no key, while the last count that the bridge had been sent was {believed[0]}"


main(case)
