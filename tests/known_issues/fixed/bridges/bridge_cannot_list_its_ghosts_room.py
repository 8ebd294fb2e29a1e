"""`/joined_members` answers a bridge if any of its users is in the room, as the client-server specification has it.

A bridge's ghost joins Ann's room. The bridge asks for the joined members as its bot, without `user_id`. It must get them.
With `--control` the bot has joined too.
"""

from bridge_kit import NEAR, Bridge
from fed import CONTROL, in_room, join, main, network
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        bot = await Bridge().add(net.servers[NEAR], net.session, {"url": None}, users="@relay_.*")
        room = await (await net.user(NEAR, "ann")).create_room()
        ghost = (await bot.must("POST", "/register", {"type": "m.login.application_service", "username": "relay_a"}))["user_id"]
        await bot.must("POST", in_room(room, f"join?user_id={escape(ghost)}"), {})
        if CONTROL:
            await join(bot, room, NEAR)
        reply = await bot.call("GET", in_room(room, "joined_members"))
        if reply.status != 200 or ghost not in reply.body["joined"]:
            return f"the bridge has a user in the room, and got {reply}"


main(case)
