"""A late message is deleted at once only if it is dated before the purge's cutoff, whichever release purged (docs/retention.md).

Ann joins from b.test, which runs LAST_RELEASE and purges history up to a time before her join. Dan's server is cut off, and he writes
between those two times. The fault is that his message is not listed after the upgrade, or that a purged one is.
"""

import os
from datetime import UTC, datetime

from bridge_kit import operate
from fed import Call, history, join, main, must_arrive, network, say, upgrade_and_finalize
from promises.client import eventually


async def case() -> str | None:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with network("a.test", "b.test", "d.test") as net:
        alice, ann, dan = await net.user("a.test", "alice"), await net.user("b.test", "ann"), await net.user("d.test", "dan")
        room, ours, withheld = await alice.create_room(), net.servers["b.test"], net.withhold_from("b.test")

        async def bodies() -> list[str]:
            return [it["content"]["body"] for it in await history(ann, room) if "body" in it["content"]]

        async def is_listed(body: str) -> bool:
            return body in await bodies()

        async def only_keys(call: Call) -> int | None:
            return 502 if {call.source, call.target} == {"b.test", "d.test"} and "/key/" not in call.path else None

        net.before.append(only_keys)
        await join(dan, room, "a.test")
        await must_arrive(dan, room, await say(alice, room, "old"))
        net.cut("a.test", "d.test")
        for body in ["talk"] * 5 + ["hole", "purged", "purged"]:
            await say(alice, room, body)
        cutoff_ms = (await history(alice, room))[-1]["origin_server_ts"] + 1
        news = await say(dan, room, "news")
        await say(alice, room, "recent")
        withheld |= {"old", "talk", "hole", "news"}
        await join(ann, room, "a.test")
        assert await eventually(lambda: is_listed("purged"), 60, 0.5)
        cutoff = datetime.fromtimestamp(cutoff_ms / 1000, UTC).isoformat(timespec="microseconds")
        await operate(ours, "rooms", "purge-history", room, "--before", cutoff.replace("+00:00", "Z"), "--for-good")
        assert await bodies() == ["recent"]

        await upgrade_and_finalize(ours, new)
        net.heal()
        await must_arrive(alice, room, news)
        await must_arrive(ann, room, await say(alice, room, "merge"))
        withheld.clear()
        await eventually(lambda: is_listed("news"), 60, 0.5)
        listed = await bodies()
        return None if sorted(listed) == ["merge", "news", "recent"] else f"Ann reads {listed}"


main(case)
