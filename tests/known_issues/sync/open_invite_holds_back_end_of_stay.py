"""A device gets the last messages of its user's stay in a room.

Ann's device sleeps through a message, her kick and a new invite. Its next sync must have the message. With `--control` there
is no invite.
"""

import json

from common import CONTROL, run, say, serving, sync
from promises.client import Device


async def case(session) -> str | None:
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await ann.must("POST", f"/join/{room}", {})
        since = (await sync(ann))["next_batch"]
        last = await say(bob, room)
        for action in ("kick",) if CONTROL else ("kick", "invite"):
            await bob.must("POST", f"/rooms/{room}/{action}", {"user_id": ann.user})
        return None if last in json.dumps(await sync(ann, since)) else "the message is not synced while the invite is open"


run(case)
