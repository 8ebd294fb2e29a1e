"""`redact` "goes on after any crash" (moderation.md), and a restore keeps it (backup.md).

1. Bob has sent 4,000 messages. The operator redacts him, and a backup is taken meanwhile.
2. Once all are redacted, he is deactivated, in the order that the guide asks for.
3. The backup is restored beside the archive. His messages must be redacted again.

With --control the backup is taken before the `redact`.
"""

import asyncio

from forkcheck.common import escape
from keeping_kit import with_archive
from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob, backup = await site.user("ann"), await site.user("bob"), site.folder / "backup"
        room = await ann.create_room()
        await bob.must("POST", in_room(room, "join"), {})
        for _ in range(400):
            await asyncio.gather(*(say(bob, room, "spam") for _ in range(10)))
        last = await say(bob, room, "spam")

        async def has_begun() -> bool:
            return not (await ann.must("GET", in_room(room, f"event/{escape(last)}")))["content"]

        async def whole() -> int:
            count, page = 0, {"end": ""}
            while "end" in page:
                page = await patiently(ann, "GET", in_room(room, f"messages?dir=b&limit=1000&from={page['end']}"))
                count += sum("body" in it["content"] for it in page["chunk"])
            return count

        async def is_clean() -> bool:
            return not await whole()

        if CONTROL:
            await site.must("backup", backup)
        redacting = asyncio.create_task(site.must("redact", "bob", "--for-good"))
        assert await eventually(has_begun, 30)
        if not CONTROL:
            await site.must("backup", backup)
        await redacting
        await site.must("accounts", "deactivate", "bob", "--for-good")
        assert await is_clean()
        await asyncio.sleep(7)
        await site.stop()
        site.wipe("node-1")
        print(await site.must("restore", backup, "--take-over", on="node-1"))
        site.start()
        await site.in_order()
        # A busy machine may need longer, so the fault is that the work stands still.
        left = await whole()
        while not await eventually(is_clean, 30, 2):
            before, left = left, await whole()
            if left >= before:
                return [f"{left} redacted messages are served again"]
        return []


run(main)
