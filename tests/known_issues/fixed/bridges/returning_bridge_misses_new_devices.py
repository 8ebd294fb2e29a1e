"""With `org.matrix.msc3202` a bridge is sent changed device lists (docs/bridges.md), or it encrypts for the wrong devices.

A bridge's bot shares an encrypted room with Ann, and leaves it. Ann adds a device. The bot joins again. By then the bridge
must have been told of Ann, as `left` or as `changed`, as `/sync` tells a device. With `--control` the bot stays.
"""

from bridge_kit import NEAR, Bridge, listening, soon
from fed import CONTROL, act, join, main, network, say


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session, {"receive_ephemeral": True, "org.matrix.msc3202": True})
        ann = await net.user(NEAR, "ann")
        await ann.must("POST", "/keys/upload", ann.identity())
        await join(bot, room := await ann.create_room(encrypted=True), NEAR)
        await bridge.must_get(await say(ann, room, "hello"))
        await bot.must("POST", "/keys/query", {"device_keys": {ann.user: []}})
        bridge.taken.clear()
        if not CONTROL:
            await act(bot, room, "leave")
        phone = await ann.another()
        await phone.must("POST", "/keys/upload", phone.identity())
        await join(bot, room, NEAR)
        await bridge.must_get(await say(ann, room, "hello again"))
        lists = lambda: [it["org.matrix.msc3202.device_lists"] for it in bridge.taken.values() if "org.matrix.msc3202.device_lists" in it]
        if not await soon(lambda: ann.user in str(lists()), 3):
            return f"the bridge was never told that Ann's devices may have changed; it got {lists()}"


main(case)
