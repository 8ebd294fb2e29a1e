"""A member's read receipt reaches every server of the room.

Cat of a third server joins through Ann's, and marks the room read. Ann's server is slow to pass the join on to Bob's, so the receipt gets
there first, and Bob's restarts. Once the join has come, Bob's sync must have the receipt. With `--control` nothing restarts.
"""

import json

from fed import CONTROL, Call, in_room, join, main, membership, must_arrive, network, say
from forkcheck.common import escape
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cat = await net.user("a.test", "ann"), await net.user("b.test", "bob"), await net.user("c.test", "cat")
        room = await ann.create_room()
        await join(bob, room, "a.test")
        await must_arrive(bob, room, await say(ann, room, "hello"))

        async def fail_transactions(call: Call) -> int | None:
            return 502 if call.is_a("a.test", "b.test", "send/") else None

        async def has_join() -> bool:
            return await membership(bob, room, cat) == "join"

        async def deliver_join() -> None:
            net.before.clear()
            if not await eventually(has_join, 60):
                raise RuntimeError("the join never reached Bob")

        async def receipt_is_taken() -> bool:
            return any(it.is_a("c.test", "b.test", "send/") and b"m.receipt" in it.body and it.status == 200 for it in net.calls)

        async def has_receipt() -> bool:
            return cat.user in json.dumps((await bob.sync())["rooms"]["join"][room].get("ephemeral"))

        net.before.append(fail_transactions)
        await join(cat, room, "a.test")
        newest = (await cat.sync())["rooms"]["join"][room]["timeline"]["events"][-1]["event_id"]
        await cat.must("POST", in_room(room, f"receipt/m.read/{escape(newest)}"), {})
        if not await eventually(receipt_is_taken, 60):
            raise RuntimeError("the receipt never reached Bob's server")
        if not CONTROL:
            net.servers["b.test"].nodes["node-1"].restart()
            await net.servers["b.test"].in_order()
            await net.servers["b.test"].listening()
        await deliver_join()
        return None if await eventually(has_receipt, 15, 0.2) else "the receipt got 200, and Bob never sees it"


main(case)
