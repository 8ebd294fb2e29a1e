"""An upgrade moves a room's place in the directory (docs/finding.md).

A bridge lists its room under one of its networks, and the room is upgraded. The directory of all networks must no
longer offer the old room, in which nobody can speak. With `--control` the room is in the server's own list.
"""

from admin_kit import NEAR, directory, new_bridge, publish
from fed import CONTROL, in_room, main, network
from promises.client import eventually


async def case() -> str | None:
    async with network(NEAR) as net:
        bot, ann = await new_bridge(net), await net.user(NEAR, "ann")
        old = await bot.create_room(room_version="6")
        await publish(bot, old, on_network=not CONTROL)
        assert old in await directory(ann)
        new = (await bot.must("POST", in_room(old, "upgrade"), {"new_version": "11"}))["replacement_room"]

        async def has_gone() -> bool:
            return old not in await directory(ann)

        if await eventually(has_gone, 3):
            return None
        return f"the replaced room is still listed, and the new one is {'too' if new in await directory(ann) else 'not'}"


main(case)
