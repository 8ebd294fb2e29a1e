"""A bridge with `org.matrix.msc3202` is told of each change of devices that it needs to encrypt, as `/sync` is (docs/bridges.md).

The bot shares an encrypted and a plain room with Ann, and has her keys. She leaves the encrypted one, of which the bridge gets no
`device_lists.left`. She adds a device, and then switches encryption on in the other room. The bridge must now have been told
that she has `changed` or `left`, or it encrypts for her old device alone. With `--control` she adds the device last.
"""

from bridge_kit import NEAR, Bridge, listening
from fed import CONTROL, act, join, main, network, put, say
from promises.client import MEGOLM


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session, {"org.matrix.msc3202": True})
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        await ann.must("POST", "/keys/upload", ann.identity())
        first, second = await ann.create_room(encrypted=True), await ann.create_room()
        for room in (first, second):
            await join(bot, room, NEAR)
            await join(bob, room, NEAR)
        await bot.must("POST", "/keys/query", {"device_keys": {ann.user: []}})
        await bridge.must_get(await say(ann, second, "hello"))
        bridge.taken.clear()
        await act(ann, first, "leave")
        phone = await ann.another()
        if not CONTROL:
            await phone.must("POST", "/keys/upload", phone.identity())
        token = (await bob.sync())["next_batch"]
        await put(ann, second, "m.room.encryption", MEGOLM)
        if CONTROL:
            await phone.must("POST", "/keys/upload", phone.identity())
        await bridge.must_get(await say(ann, second, "the end"))
        lists = [body.get("org.matrix.msc3202.device_lists", {}) for body in bridge.taken.values()]
        if not any(ann.user in it.get("changed", []) + it.get("left", []) for it in lists):
            return f"the bridge is never told of Ann's new device; Bob's /sync has {(await bob.sync(token)).get('device_lists')}"
        return None


main(case)
