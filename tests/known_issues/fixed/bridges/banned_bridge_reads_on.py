"""A bridge follows a room only while one of its users is joined (docs/bridges.md, and Private in docs/promises.md).

A bridge's bot and Ann are in another server's room, whose history is for joined members. During a short break of the
link, Zed bans the bot there, then writes a message and sets the topic. The link returns. The bot cannot read either by
`/event`, and the bridge must not be sent them. With `--control` the link stays up.
"""

import asyncio

from bridge_kit import FAR, NEAR, Bridge, listening
from fed import CONTROL, act, in_room, join, main, must_arrive, network, put, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR, FAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session)
        ann, zed = await net.user(NEAR, "ann"), await net.user(FAR, "zed")
        room = await zed.create_room()
        await put(zed, room, "m.room.history_visibility", {"history_visibility": "joined"})
        for user in (ann, bot):
            await join(user, room, FAR)
        await must_arrive(zed, room, await say(bot, room, "hello"))
        await bridge.must_get(await say(zed, room, "hello"))
        if not CONTROL:
            net.cut(NEAR, FAR)
        await say(zed, room, "I will throw the bridge out")
        await asyncio.sleep(0.3)
        await act(zed, room, "ban", bot)
        await asyncio.sleep(1)
        later = {"message": await say(zed, room, "secret"), "topic": await put(zed, room, "m.room.topic", {"topic": "secret"})}
        net.heal()
        await must_arrive(ann, room, later["topic"])
        await bridge.must_get(await say(bot, await bot.create_room(), "the end"))
        read = [(await bot.call("GET", in_room(room, f"event/{escape(it)}"))).status for it in later.values()]
        if leaked := [name for name, it in later.items() if bridge.has(it)]:
            return f"the bridge was sent the {' and the '.join(leaked)} from after its ban; /event gives its bot {read}"


main(case)
