"""A sticky event reaches every joined device while it lasts, whatever its timeline has (docs/calls.md).

Bob joins a call with a sticky event, and then writes 50 long messages and edits each. Those fit a timeline, but not with their bundles.
Ann's next sync, and a first one, must have the sticky event, in the timeline or beside it. With `--control` the edits are short.
"""

import json

from ops import CONTROL, in_room, run, say, sites
from promises.client import sync_path


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        await bob.must("POST", in_room(room, "join"), {})
        token = (await ann.sync())["next_batch"]
        for _ in range(20):
            await say(bob, room, "earlier")
        event = (await bob.must("PUT", in_room(room, "send/m.rtc.member/call?sticky_duration_ms=600000"), {}))["event_id"]
        for nth in range(50):
            relation = {"rel_type": "m.replace", "event_id": await say(bob, room, "draft")}
            edit = {"body": "*", "m.new_content": {"body": "x" * (10 if CONTROL else 50_000)}, "m.relates_to": relation}
            await bob.insist("PUT", in_room(room, f"send/m.room.message/{nth}"), edit)
        faults = []
        for name, since in (("her next sync", token), ("a first sync", None)):
            got = (await ann.insist("GET", sync_path(since, limit=110)))["rooms"]["join"][room]
            if event not in json.dumps(got):
                faults.append(f"{name} has {len(got['timeline']['events'])} events, and the sticky event nowhere")
        return faults


run(main)
