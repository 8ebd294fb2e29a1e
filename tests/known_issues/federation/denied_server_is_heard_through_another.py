"""Nothing that a server writes after it was shut out reaches our users.

Near denies bad.test. Mal of that server sets the topic, redacts a message of his, and speaks. Then the owner, on a third server, speaks.
With `--control` the room's ACL denies bad.test too.
"""

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, history, in_room, join, main, must_arrive, network, put, say
from forkcheck.common import escape

BAD = "bad.test"


async def case() -> str | None:
    async with network(NEAR, FAR, BAD) as net:
        ann, owner, mal = await net.user(NEAR, "ann"), await net.user(FAR, "owner"), await net.user(BAD, "mal")
        room = await owner.create_room(power_level_content_override={"users": {owner.user: 100, mal.user: 50}})
        await join(ann, room, FAR)
        await join(mal, room, FAR)
        await must_arrive(ann, room, early := await say(mal, room, "early"))
        await operate(net, "servers", "deny", BAD)
        if CONTROL:
            net.cut(FAR, BAD)
            await put(owner, room, "m.room.server_acl", {"allow": ["*"], "deny": [BAD]})
        await put(mal, room, "m.room.topic", {"topic": "spam"})
        await mal.must("PUT", in_room(room, f"redact/{escape(early)}/once"), {})
        last = await say(mal, room, "spam")
        if not CONTROL:
            await must_arrive(owner, room, last)
        await must_arrive(ann, room, await say(owner, room, "hello"))
        contents = [it["content"] for it in await history(ann, room)]
        bodies = [it.get("body") for it in contents]
        came = {"topic": {"topic": "spam"} in contents, "redaction": "early" not in bodies, "message": "spam" in bodies}
        return f"what came of his: {[it for it in came if came[it]]}" if any(came.values()) else None


main(case)
