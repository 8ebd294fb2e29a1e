"""Each new account joins the default rooms before the finalize too (accounts.md), whether it registers or is given back.

The cluster is restored from a backup of LAST_RELEASE. `--control` finalizes first.
"""

import os

from cases import CONTROL, run
from lone import lone
from promises.client import PASSWORD, eventually
from rigs.launch import binary


async def case() -> str | None:
    async with lone('default_rooms = ["#hall:tern.test"]\n', program=os.environ["LAST_RELEASE"]) as site:
        hall = await (await site.user("ann")).create_room(room_alias_name="hall")
        await site.must("backup", site.folder / "backup")
        bob = await site.user("bob")
        await site.stop()
        site.program = binary()
        await site.restore(site.folder / "backup")
        if CONTROL:
            await site.must("finalize")
        await site.must("accounts", "create", "bob", "--lost", stdin=PASSWORD.encode())
        await site.must("reopen-names")
        newcomers = [await bob.another(), await site.user("cat")]

        async def have_joined() -> bool:
            return all([hall in (await it.insist("GET", "/joined_rooms"))["joined_rooms"] for it in newcomers])

        return None if await eventually(have_joined, 15, 0.5) else "a newcomer is not in the default room"


run(case)
