"""A bridge follows a room while an alias of it is in its namespaces, and gets no other room's messages (docs/bridges.md).

`#relay_a` names a private room. The operator removes the bridge. Ann deletes the alias and gives it to another room.
The operator adds the bridge again. It must get what is said in the second room, and nothing of the first.
With `--control` the alias is moved before the bridge is removed.
"""

from bridge_kit import NEAR, Bridge, listening, operate
from fed import CONTROL, main, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        cluster, alias = net.servers[NEAR], "/directory/room/" + escape(f"#relay_a:{NEAR}")
        bot, ann = await bridge.add(cluster, net.session, aliases="#relay_.*"), await net.user(NEAR, "ann")
        old, new = [await ann.create_room(preset="private_chat") for _ in range(2)]
        await ann.must("PUT", alias, {"room_id": old})
        await bridge.must_get(await say(ann, old, "bridged"))

        async def move_alias() -> None:
            await ann.must("DELETE", alias)
            await ann.must("PUT", alias, {"room_id": new})

        if CONTROL:
            await move_alias()
        await operate(cluster, "bridges", "remove", bridge.name)
        if not CONTROL:
            await move_alias()
        await bridge.add(cluster, net.session, aliases="#relay_.*")
        private, bridged = await say(ann, old, "private"), await say(ann, new, "bridged")
        await bridge.must_get(await say(bot, await bot.create_room(), "the end"))
        wrong = ["the bridge got a message of a private room that has no alias"] * bridge.has(private)
        wrong += ["it missed a message of the room that has the alias"] * (not bridge.has(bridged))
        return "; ".join(wrong)


main(case)
