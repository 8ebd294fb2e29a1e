"""A payload that a server will not take blocks no later one, and no user holds up the others.

Mallory on Halyard sends one `m.room_key_request` to a user of a real Synapse, with a list as `requesting_device_id`. She
shares no room with anyone. Synapse fails on that message, and answers its transaction with 500, while it takes every
other. Alice then writes in a room, and sends Bob a to-device message. No fault is injected.
`--control`: `requesting_device_id` is a string. Refusing Mallory's request is correct too.

"""

import asyncio

from fed import CONTROL, has, join, main, must_arrive, say
from mixed import answers, mixed, send_to_device
from promises.client import eventually


async def case() -> str | None:
    async with mixed() as (net, ours, theirs):
        alice, mallory, bob = await net.user(ours, "alice"), await net.user(ours, "mallory"), await net.user(theirs, "bob")
        room = await alice.create_room()
        await join(bob, room, ours)
        await must_arrive(bob, room, await say(alice, room, "before"))
        content = {"action": "request_cancellation", "request_id": "1", "requesting_device_id": "A" if CONTROL else ["A"]}
        began = len(net.calls)
        if (reply := await send_to_device(mallory, bob, content, "m.room_key_request")).status == 400:
            return print("The request is refused:", reply)
        assert reply.status == 200, reply
        await asyncio.sleep(2)
        message = await say(alice, room, "after")
        assert (await send_to_device(alice, bob, {"room": "key"})).status == 200

        async def has_both() -> bool:
            mail = (await bob.sync()).get("to_device", {}).get("events", [])
            return any(it["sender"] == alice.user for it in mail) and await has(bob, room, message)

        await must_arrive(alice, room, await say(bob, room, "Synapse is up, and calls us"))
        arrived = await eventually(has_both, 130, 1)
        print("Synapse's answers to transactions:", answers(net, ours, theirs, began))
        if arrived:
            return None
        sends = [it for it in net.calls[began:] if it.is_a(ours, theirs, "send/")]
        print(f"They had {len({it.path for it in sends})} id, and the last answer was", sends[-1].answer.decode())
        return "for 130 s, nothing that any user writes reaches that Synapse"


main(case)
