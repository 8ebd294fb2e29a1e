"""A running device must come to hold the receipts that a new one is sent (Durable: an acknowledged write reaches every member).

Ann ignores Bob, who then reads her message. She syncs, stops ignoring him, and syncs twice more. A first sync now has his receipt,
so she must have been sent it. With `--control` he reads it after she has stopped.
"""

import json

from admin_kit import NEAR
from fed import CONTROL, in_room, join, main, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net:
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await ann.create_room()
        await join(bob, room, NEAR)
        message, answers = await say(ann, room, "hello"), [await ann.sync()]
        for ignored in ({bob.user: {}}, {}):
            await ann.must("PUT", f"/user/{escape(ann.user)}/account_data/m.ignored_user_list", {"ignored_users": ignored})
            if bool(ignored) != CONTROL:
                await bob.must("POST", in_room(room, f"receipt/m.read/{escape(message)}"), {})
            for _ in range(2):
                answers.append(await ann.sync(answers[-1]["next_batch"]))
        if "m.receipt" in json.dumps(await ann.sync()) and "m.receipt" not in json.dumps(answers):
            return "a first sync has Bob's receipt, and the running device is never sent it"
        return None


main(case)
