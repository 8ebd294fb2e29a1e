"""moderation.md: `redact` takes a user's member events, and the names, topics and avatars that they gave rooms, and
"lists what stays". retention.md: a purge keeps state events whole. So `redact` must find them after a purge too.

1. Eve sets a display name, makes a listed room with a name, a topic and an avatar, and speaks. Ann joins.
2. The room's history is purged, as a retention policy does every hour. Eve speaks again.
3. The operator runs `files list --room`, `accounts export eve` and `redact eve --for-good`.
4. The avatar must be listed, the export must have her state events, and Ann must be served none of her words.

With --control nothing is purged.
"""

import json

from ops import CONTROL, in_room, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        eve, ann = await site.user("eve"), await site.user("ann")
        await eve.set_name("abusive display name")
        avatar = {"type": "m.room.avatar", "state_key": "", "content": {"url": "mxc://tern.test/abusivePicture"}}
        options = {"name": "abusive name", "topic": "abusive topic", "visibility": "public", "initial_state": [avatar]}
        room = await eve.create_room(**options)
        await ann.must("POST", in_room(room, "join"), {})
        await say(eve, room, "abusive message")
        if not CONTROL:
            await site.must("rooms", "purge-history", room, "--keep-days", 0, "--for-good")
        await say(eve, room, "abusive message")

        faults = []
        if "abusivePicture" not in await site.must("files", "list", "--room", room):
            faults.append("`files list --room` lacks the room's avatar")
        await site.must("accounts", "export", "eve", site.folder / "export", on="node-1")
        if "abusive topic" not in (site.folder / "export" / "events.jsonl").read_text():
            faults.append("her export lacks the state events that the server holds")
        code, output = await site.admin("redact", "eve", "--for-good")
        print(f"redact ends with {code}: {output.strip()}")
        served = json.dumps([await ann.sync(), await ann.must("GET", "/publicRooms")])
        left = [it for it in ("abusive display name", "abusive name", "abusive topic", "abusivePicture") if it in served]
        if left and code == 0:
            faults.append(f"`redact` reports success, and Ann is still served {left}")
        return faults


run(main)
