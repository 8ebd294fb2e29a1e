"""A bridge follows a room only while an alias of it is in its namespaces, or one of its users is joined (docs/bridges.md).

Ann's private room has the alias `#relay_a`, and she types there. She deletes the alias, and types again two seconds later.
The bridge must not be told of that. With `--control` she did not type before.
"""

import asyncio

from bridge_kit import NEAR, Bridge, listening, soon
from fed import CONTROL, in_room, main, network
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        await bridge.add(net.servers[NEAR], net.session, {"receive_ephemeral": True}, aliases="#relay_.*")
        ann, alias = await net.user(NEAR, "ann"), "/directory/room/" + escape(f"#relay_a:{NEAR}")
        room = await ann.create_room(preset="private_chat")
        typing = in_room(room, f"typing/{escape(ann.user)}")
        await ann.must("PUT", alias, {"room_id": room})
        if not CONTROL:
            await ann.must("PUT", typing, {"typing": True, "timeout": 9000})
            assert await soon(lambda: bridge.listed("ephemeral")), "the bridge is sent no typing"
            await ann.must("PUT", typing, {"typing": False})
        await ann.must("DELETE", alias)
        await asyncio.sleep(2)
        bridge.taken.clear()
        await ann.must("PUT", typing, {"typing": True, "timeout": 9000})
        if await soon(lambda: ann.user in str(bridge.listed("ephemeral")), 3):
            return "the bridge is told who types in a private room that it no longer follows"


main(case)
