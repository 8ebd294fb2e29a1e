"""Unread counts of upgraded data equal those of a cluster that always ran this release.

Ann writes plain messages, mentions, notices, edits, reactions and thread replies, and redacts some. Bob reads now and then.
The same is done on the last release, which is then upgraded, and on this one. With --control both begin with this release.
"""

# Begins on 0.5.0 too.
# Begins on 0.4.0 too.

import asyncio
import os
import random

from forkcheck.common import escape
from ops import CONTROL, Site, in_room, patiently, run, say, sites
from promises.client import Json


async def counts_after(site: Site, first: str) -> list[Json]:
    new, site.program = site.program, first
    await site.launch("node-1")
    ann, bob, dice, rooms = await site.user("ann"), await site.user("bob"), random.Random(1), []
    for _ in range(8):
        rooms.append(room := await ann.create_room())
        await bob.must("POST", in_room(room, "join"), {})
        root = await say(ann, room, "a root")
        plain = [root]
        for nth in range(30):
            text: Json = {"msgtype": dice.choice(["m.text", "m.text", "m.notice"]), "body": dice.choice(["hi", "bob", "@room"])}
            text |= dice.choice([{}, {"m.mentions": {}}, {"m.mentions": {"user_ids": [bob.user]}}, {"m.mentions": {"room": True}}])
            kind = dice.choice(["", "", "m.thread", "m.replace", "m.annotation"])
            if kind:
                text |= {"m.relates_to": {"rel_type": kind, "event_id": root, "key": str(nth)}, "m.new_content": dict(text)}
            path = f"send/{'m.reaction' if kind == 'm.annotation' else 'm.room.message'}/{nth}"
            event = (await ann.must("PUT", in_room(room, path), text))["event_id"]
            plain += [event] * (not kind)
            if dice.random() < 0.15:
                await ann.must("PUT", in_room(room, f"redact/{escape(event)}/r{nth}"), {})
            if dice.random() < 0.05:
                await bob.must("POST", in_room(room, f"receipt/m.read/{escape(plain[-1])}"), dice.choice([{}, {"thread_id": "main"}]))
    await site.stop()
    site.program = new
    site.start()
    await site.in_order()
    counts = []
    for command in ("status", "finalize"):
        await site.must(command)
        await site.in_order()
        for by_thread in ("false", "true"):
            chosen = escape(f'{{"room":{{"timeline":{{"unread_thread_notifications":{by_thread}}}}}}}')
            joined = (await patiently(bob, "GET", f"/sync?filter={chosen}"))["rooms"]["join"]
            for room in rooms:
                counts += [joined[room]["unread_notifications"], *joined[room].get("unread_thread_notifications", {}).values()]
    return counts


async def main() -> list[str]:
    async with sites("old.test", "new.test") as (old, new):
        first = old.program if CONTROL else os.environ["LAST_RELEASE"]
        upgraded, fresh = await asyncio.gather(counts_after(old, first), counts_after(new, new.program))
        assert any(it["highlight_count"] for it in fresh)
        return [f"{upgraded} after the upgrade, and otherwise {fresh}"] * (upgraded != fresh)


run(main)
