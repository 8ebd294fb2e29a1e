"""A room is described only to one who is in it, invited, or could read, join or knock (docs/finding.md).

Ann has a private room with a name and a topic. A bridge with no namespaces, which was never in it, lists it on its network.
Neither the bridge nor a stranger may then read the name and topic in the directory. With `--control` the bridge does not list it.
"""

import json

from admin_kit import NEAR, new_bridge
from fed import CONTROL, main, network
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        bot, ann, eve = await new_bridge(net), await net.user(NEAR, "ann"), await net.user(NEAR, "eve")
        room = await ann.create_room(preset="private_chat", name="secret name", topic="secret topic")
        if not CONTROL:
            print(await bot.call("PUT", f"/directory/list/appservice/relaynet/{escape(room)}", {"visibility": "public"}))
        for reader in (eve, bot):
            listed = json.dumps((await reader.must("POST", "/publicRooms", {"include_all_networks": True}))["chunk"])
            if "secret" in listed:
                return f"{reader.user}, who has nothing to do with the private room, reads {listed}"
        return None


main(case)
