"""The leave that a restore repeats must not land over a join that was acknowledged after the restore (Never late).

1. 120 users join a room. That moment is archived. They all leave.
2. The moment is restored, and the cluster starts. The last ten join the room as soon as it answers.
3. Once all is quiet, each whose join got 200 must be joined.

With --control they join only when the restore's leaves are done.
"""

import asyncio

from keeping_kit import archived, restore_archive, with_archive
from ops import CONTROL, in_room, patiently, run, sites
from promises.client import Device, eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        names = "".join(f"user{n:03}\n" for n in range(120)).encode()
        rows = [it.split("\t") for it in (await site.must("accounts", "import", "-", stdin=names)).splitlines()]
        users = [Device(site.session, site.urls[0], *it) for it in rows if len(it) == 3]
        await asyncio.gather(*(patiently(it, "POST", in_room(room, "join"), {}) for it in users))
        moment = await archived(site)
        await asyncio.gather(*(patiently(it, "POST", in_room(room, "leave"), {}) for it in users))
        await archived(site)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0, output
        site.start()

        async def members() -> set[str]:
            return set((await patiently(ann, "GET", in_room(room, "joined_members"), seconds=120))["joined"])

        async def have_others_left() -> bool:
            return not await members() & {it.user for it in users[:-10]}

        assert not CONTROL or await eventually(have_others_left, 120, 0.2)
        await asyncio.sleep(3 * CONTROL)
        await asyncio.gather(*(patiently(it, "POST", in_room(room, "join"), {"reason": "back"}, 120) for it in users[-10:]))
        assert await eventually(have_others_left, 120, 0.2)
        await asyncio.sleep(1)
        joined = await members()
        out = [it.user for it in users[-10:] if it.user not in joined]
        return [f"{len(out)} of 10 acknowledged joins were undone by the restore's leave"] * bool(out)


run(main)
