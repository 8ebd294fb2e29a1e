"""A message that a user's push rule highlights is counted as a highlight.

Ann has a rule for the word `cake`, and Bob says it. With `--control` he also mentions her.
"""

from common import CONTROL, run, say, section, serving, sync
from promises.client import Device


async def case(session):
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await ann.must("POST", f"/join/{room}", {})
        await ann.must("PUT", "/pushrules/global/content/cake", {"pattern": "cake", "actions": ["notify", {"set_tweak": "highlight"}]})
        await say(bob, room, "there is cake", {"m.mentions": {"user_ids": [ann.user] * CONTROL}})
        counts = section(await sync(ann), room)["unread_notifications"]
        return None if counts["highlight_count"] == 1 else f"her counts are {counts}"


run(case)
