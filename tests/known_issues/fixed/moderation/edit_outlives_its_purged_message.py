"""Below the floor, "messages, with their edits, reactions and redactions, are gone for clients" (docs/retention.md).

Ann writes a message and mends a typo in it. The room is purged up to a moment between the two. The message is gone, and so must be
its edit, which has the whole text. With `--control` the purge's moment is after the edit.
"""

import asyncio
import json
import time

from admin_kit import NEAR, api, finished, new_admin
from fed import CONTROL, history, in_room, join, main, network, say
from forkcheck.common import escape


async def moment() -> int:
    await asyncio.sleep(0.1)
    return int(time.time() * 1000) - 50


async def case() -> str | None:
    async with network(NEAR) as net:
        admin, ann, bob = await new_admin(net), await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await ann.create_room()
        message, between = await say(ann, room, "teh secret"), await moment()
        text = {"msgtype": "m.text", "body": "the secret"}
        edit = text | {"m.new_content": text, "m.relates_to": {"rel_type": "m.replace", "event_id": message}}
        await ann.must("PUT", in_room(room, "send/m.room.message/edit"), edit)
        order = {"purge_up_to_ts": await moment() if CONTROL else between, "delete_local_events": True}
        await say(ann, room, "later")
        await api(admin, "POST", f"/v1/purge_history/{escape(room)}", order)
        await finished(admin, f"/v1/purge_history_status/{escape(room)}")
        assert (await ann.call("GET", in_room(room, f"event/{escape(message)}"))).status == 404
        await join(bob, room, NEAR)
        reads = {"/messages": await history(bob, room), "/sync": await bob.sync()}
        served = [name for name, got in reads.items() if "secret" in json.dumps(got)]
        return f"a newcomer reads the purged message's text in its edit, by {' and '.join(served)}" if served else None


main(case)
