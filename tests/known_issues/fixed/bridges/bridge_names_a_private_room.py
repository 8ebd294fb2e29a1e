"""Private: nobody gets what a room's membership excludes. A bridge cannot let itself into a room.

A bridge has only the namespaces `@relay_.*` and `#relay_.*`. Ann has a private room, invites the bridge's bot by mistake, and
bans it before it joins. The bridge, which so knows the id, puts an alias of its own on the room. Nothing shows in the room.
Ann's next message must not be sent to the bridge. With `--control` the bridge makes no alias.
"""

from bridge_kit import NEAR, Bridge, listening
from fed import CONTROL, act, in_room, main, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session, users="@relay_.*", aliases="#relay_.*")
        ann = await net.user(NEAR, "ann")
        room = await ann.create_room(preset="private_chat")
        await act(ann, room, "invite", bot)
        await act(ann, room, "ban", bot)
        if not CONTROL:
            print(await bot.call("PUT", f"/directory/room/{escape(f'#relay_x:{NEAR}')}", {"room_id": room}))
        secret = await say(ann, room, "secret")
        await bridge.must_get(await say(bot, await bot.create_room(), "the end"))
        read = await bot.call("GET", in_room(room, f"event/{escape(secret)}"))
        if bridge.has(secret):
            return f"a bridge that was never in a private room, and is banned, is sent its messages; /event gives it {read.status}"
        return None


main(case)
