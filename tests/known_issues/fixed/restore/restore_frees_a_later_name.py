"""Nobody gets a user's private rooms by registering their name after a restore.

A backup is taken. Ann registers, and is invited to another server's private room. The backup is restored, and a stranger, who knows
the room's id, registers her name and joins. With `--control` Ann registers before the backup.
With --reopened there is an archive, and the operator reopens names at once.
"""

# Also: --reopened

import asyncio
import sys

from keeping_kit import with_archive
from ops import CONTROL, Site, bodies, federate, in_room, join_path, patiently, run, say, sites
from promises.client import Device, eventually

REOPENED = "--reopened" in sys.argv


async def stranger_named(site: Site, name: str) -> Device | None:
    try:
        return await site.user(name)
    except RuntimeError as refusal:
        if ("M_USER_IN_USE" if CONTROL or REOPENED else "restored from a backup") in str(refusal):
            return None
        raise


async def after_restoring(ours: Site, theirs: Site) -> list[str]:
    if REOPENED:
        with_archive(ours)
    await federate([(ours, ["node-1"]), (theirs, ["node-1"])])
    cat, early = await theirs.user("cat"), await ours.user("ann") if CONTROL else None
    await ours.must("backup", ours.folder / "backup")
    ann, room = early or await ours.user("ann"), await cat.create_room(preset="private_chat")
    await say(cat, room, "a secret")
    await patiently(cat, "POST", in_room(room, "invite"), {"user_id": ann.user})
    await patiently(ann, "POST", join_path(room, theirs.name), {})
    await asyncio.sleep(10 * REOPENED)
    await ours.restore(ours.folder / "backup")
    if REOPENED:
        await ours.must("reopen-names")
    if not (stranger := await stranger_named(ours, "ann")):
        return []
    await patiently(stranger, "POST", join_path(room, theirs.name), {})

    async def has_read() -> bool:
        return "a secret" in await bodies(stranger, room)

    return ["a stranger reads the private room that Ann was in"] * await eventually(has_read, 15, 0.5)


async def main() -> list[str]:
    async with sites("tern.test", "other.test") as (ours, theirs):
        return await after_restoring(ours, theirs)


run(main)
