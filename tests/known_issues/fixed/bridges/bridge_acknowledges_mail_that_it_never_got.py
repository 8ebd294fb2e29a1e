"""A to-device message stays in its inbox until the device syncs it, or the bridge has it (docs/bridges.md).

A bridge's bot has a device by `PUT /devices`. Its registration lacks `receive_ephemeral` when Ann sends that device a
room key. The operator adds the setting, and Ann sends a second key. The first must still be in the device's sync, or have
been sent to the bridge. With `--control` the setting is there from the start.
"""

import asyncio

from bridge_kit import NEAR, Bridge, listening, soon
from fed import CONTROL, main, network


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        add = lambda on: bridge.add(net.servers[NEAR], net.session, {"receive_ephemeral": on, "org.matrix.msc3202": True})
        bot, ann = await add(CONTROL), await net.user(NEAR, "ann")
        assert (await bot.call("PUT", "/devices/BOT", {})).status == 201

        async def mail(key: str) -> None:
            await ann.must("PUT", f"/sendToDevice/m.room.encrypted/{key}", {"messages": {bot.user: {"BOT": {"key": key}}}})

        await mail("first-key")
        await add(True)
        await mail("second-key")
        assert await soon(lambda: "second-key" in str(bridge.taken)), "the bridge is sent no to-device message"
        await asyncio.sleep(5)
        if "first-key" not in str([await bot.must("GET", "/sync?device_id=BOT"), bridge.taken]):
            return "an acknowledged to-device message was deleted, though it was neither synced nor sent to the bridge"


main(case)
