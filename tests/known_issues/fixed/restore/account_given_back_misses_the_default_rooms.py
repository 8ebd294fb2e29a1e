"""Each new account joins the default rooms (accounts.md), also one that is given back after a restore.

With `--control` the names are reopened first.
"""

from cases import CONTROL, run
from lone import lone
from promises.client import PASSWORD, eventually


async def case() -> str | None:
    async with lone('default_rooms = ["#hall:tern.test"]\n') as site:
        hall = await (await site.user("ann")).create_room(room_alias_name="hall")
        await site.must("backup", site.folder / "backup")
        bob = await site.user("bob")
        await site.restore(site.folder / "backup")
        if CONTROL:
            await site.must("reopen-names")
        await site.must("accounts", "create", "bob", *["--lost"] * (not CONTROL), stdin=PASSWORD.encode())
        bob = await bob.another()

        async def has_joined() -> bool:
            return hall in (await bob.insist("GET", "/joined_rooms"))["joined_rooms"]

        return None if await eventually(has_joined, 15, 0.5) else "Bob is not in the default room"


run(case)
