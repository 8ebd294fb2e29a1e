"""A restore from a copy of the archive keeps what that copy knows, whatever the configured archive holds (backup.md).

Bob joins a private room, and is later banned. A device logs out with that. The restored point lies between. The configured archive

- by default, was lost, and begun anew by a first restore of a point that was too early;
- with --older, ended before the copy was begun.
"""
# Also: --older

import sys

from keeping_kit import archived, with_archive
from ops import in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        archive, is_older = with_archive(site), "--older" in sys.argv
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        early = await archived(site)
        if is_older:
            await site.stop()
            older = archive.rename(site.folder / "older")
            archive.mkdir()
            site.start()

            async def accepts() -> bool:
                return (await site.admin("accept-archive"))[0] == 0

            assert await eventually(accepts, 60, 0.5)
            await site.in_order()
        thief, room = await ann.another(), await ann.create_room(preset="private_chat", invite=[bob.user])
        await bob.must("POST", in_room(room, "join"), {})
        near = await archived(site)
        await thief.must("POST", "/logout", {})
        await ann.must("POST", in_room(room, "ban"), {"user_id": bob.user})
        await archived(site)
        await site.stop()
        copy = archive.rename(site.folder / "copy")
        older.rename(archive) if is_older else archive.mkdir()
        for at in [near] if is_older else [early, near]:
            await site.stop()
            site.wipe("node-1")
            await site.must("restore", "--archive", copy, "--at", at, "--take-over", on="node-1")
            site.start()
            await (site.listening(60) if is_older else archived(site))

        async def is_out() -> bool:
            return room not in (await bob.insist("GET", "/joined_rooms"))["joined_rooms"]

        faults = ["the banned user is joined"] * (not await eventually(is_out, 60))
        return faults + ["the logged-out token works"] * ((await thief.call("GET", "/account/whoami")).status != 401)


run(main)
