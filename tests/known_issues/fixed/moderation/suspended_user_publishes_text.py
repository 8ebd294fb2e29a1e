"""A suspended user shows others no text: not as a status message, and not as the reason for a redaction or a leave.

With `--control` she is not suspended, and Bob must see it.
"""

from ops import CONTROL, in_room, run, say, sites

TEXT = "cheap pills"


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", edit=lambda plan: plan.replace("[clients]\n", "[clients]\npresence = true\n"))
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await bob.create_room()
        await ann.must("POST", f"/join/{room}", {})
        first, second = await say(ann, room, "one"), await say(ann, room, "two")
        if not CONTROL:
            await site.must("accounts", "suspend", "ann")
        status = f"/presence/{ann.user}/status"
        await ann.insist("PUT", status, {"presence": "online"})
        writes = [
            await ann.call("PUT", status, {"presence": "online", "status_msg": TEXT}),
            await ann.call("PUT", f"/user/{ann.user}/account_data/org.halyard.presence", {"status_msg": TEXT}),
        ]
        shown = await bob.insist("GET", status)
        await ann.must("PUT", in_room(room, f"redact/{first}/1"), {"reason": TEXT})
        await ann.must("PUT", in_room(room, "send/m.room.redaction/2"), {"redacts": second, "body": TEXT})
        await ann.must("POST", in_room(room, "leave"), {"reason": TEXT})
        events = (await bob.must("GET", in_room(room, "messages?dir=b&limit=3")))["chunk"]
        wrong = {
            f"her status is {shown}": (TEXT in str(shown)) != CONTROL,
            f"her writes get {[it.status for it in writes]}": {it.status for it in writes} != {200 if CONTROL else 403},
            f"Bob reads {events}": [TEXT in str(it) for it in events] != [CONTROL] * 3,
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
