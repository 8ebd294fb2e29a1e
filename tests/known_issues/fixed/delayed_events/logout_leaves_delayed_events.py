"""What a stolen token has scheduled is not sent after a logout of all devices.

With `--control` nothing is scheduled.
"""

from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        bob = await site.user("bob")
        await bob.must("POST", in_room(room, "join"), {})
        if not CONTROL:
            await ann.must("PUT", in_room(room, "delayed_event/m.room.message/1"), {"delay_ms": 5000, "content": {"body": "late"}})
        await ann.must("POST", "/logout/all", {})

        async def is_sent() -> bool:
            return "late" in await bodies(bob, room)

        assert not await is_sent(), "the logout came too late"
        return ["the message was sent after the logout"] * await eventually(is_sent, 15, 0.5)


run(main)
