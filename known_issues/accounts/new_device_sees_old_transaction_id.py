"""An event's `unsigned.transaction_id` is shown only to the device that sent it.

The device BOT sends a message and logs out. A new device gets the same id. With --control it gets another.
"""

from acc import CONTROL, history, in_room, judge, world


async def check() -> list[str]:
    async with world(single=True) as w:
        [ann] = await w.users("ann")
        room = await ann.create_room()
        first = await ann._start("/login", ann.password_auth() | {"device_id": "BOT"})
        old = (await first.must("PUT", in_room(room, "send", "m.room.message", "1"), {"body": "old"}))["event_id"]
        await first.must("POST", "/logout", {})
        second = await ann._start("/login", ann.password_auth() | {"device_id": "OTHER" if CONTROL else "BOT"})
        [event] = [it for it in await history(second, room) if it["event_id"] == old]
        return ["a new device is shown a deleted one's transaction id"] * ("transaction_id" in event.get("unsigned", {}))


judge(check)
