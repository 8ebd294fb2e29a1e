"""When two users stop sharing a room, each is told that the other is offline (presence.md).

Ann and Bob first share a room after a backup, which is then restored. With `--control` they share it before the backup.
"""

from cases import CONTROL, run
from ops import in_room
from promises.client import eventually
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present() as site:
        ann, bob, absent = [await site.user(it) for it in ("ann", "bob", "absent")]
        await together(bob, absent)
        room = await together(ann, *[bob] * CONTROL)
        await site.must("backup", backup := site.folder / "backup")
        await bob.must("POST", in_room(room, "join"), {})
        await set_status(ann, "online", "hi")
        await (bobs := Screen(bob).start()).must_show(ann.user, presence="online")
        await site.restore(backup)
        bobs.shown.pop(absent.user, None)

        async def is_told_of_everybody() -> bool:
            return absent.user in bobs.shown

        assert await eventually(is_told_of_everybody, 120)
        return "Bob still shows Ann as online" if bobs.shown[ann.user]["presence"] == "online" else None


run(case)
