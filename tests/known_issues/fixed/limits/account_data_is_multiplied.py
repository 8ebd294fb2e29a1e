"""One request does not take a node's memory, whatever its user's account data holds (docs/limits.md, "Load").

Eve gives 8 rooms 100,000 tags each, and makes a sliding sync with a list of one tag. With `--ignored` she instead ignores 30,000 users,
has other push rules in each of 60 rooms, and lists her notifications, of which each room has one. She must get the right answer, and the
node must grow by less than 100 MiB. With `--control` there are ten tags or users.
"""

# Also: --ignored

import json
import sys

from forkcheck.common import escape
from odd_json import as_written, peak_mib
from ops import CONTROL, in_room, run, say, sites

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
IGNORES = "--ignored" in sys.argv


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch("node-1")
        ann, eve = await site.user("ann"), await site.user("eve")
        rooms, own = [await eve.create_room() for _ in range(60 if IGNORES else 8)], f"/user/{escape(eve.user)}"

        async def write(path: str, content: object) -> None:
            (await as_written(eve, "PUT", own + path, json.dumps(content, separators=(",", ":")))).ok(path)

        for nth, room in enumerate(rooms):
            if IGNORES:
                await ann.must("POST", in_room(room, "join"), {})
                # A rule for all rooms stands between each two, so that no two rooms have the same.
                for name, key, pattern in (("own", "room_id", room), ("all", "type", "m.reaction")):
                    rule = {"conditions": [{"kind": "event_match", "key": key, "pattern": pattern}], "actions": ["notify"]}
                    await eve.must("PUT", f"/pushrules/global/override/{name}{nth}", rule)
                await say(ann, room, "hello")
            else:
                tags = {f"{nth}{it:x}": 0 for it in range(10 if CONTROL else 100_000)}
                await write(in_room(room, "account_data/m.tag"), {"tags": tags})
        if IGNORES:
            await write("/account_data/m.ignored_user_list", {"ignored_users": {f"@{it}:b": 0 for it in range(10 if CONTROL else 30_000)}})

        before = peak_mib(site.nodes["node-1"])
        if IGNORES:
            shown = [it["room_id"] for it in (await eve.must("GET", "/notifications?limit=100"))["notifications"]]
        else:
            tagged = {"ranges": [[0, 10]], "timeline_limit": 1, "filters": {"tags": ["39"]}}
            shown = list((await as_written(eve, "POST", SLIDING, json.dumps({"lists": {"tagged": tagged}}))).ok("syncing")["rooms"])
        print(grown := peak_mib(site.nodes["node-1"]) - before, "MiB")
        is_right = shown == (rooms[::-1] if IGNORES else [rooms[3]])
        return [f"she was shown {len(shown)} rooms, or in the wrong order"] * (not is_right) + [f"the node grew by {grown} MiB"] * (
            grown > 100
        )


run(main)
