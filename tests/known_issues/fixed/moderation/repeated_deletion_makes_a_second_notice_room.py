"""A retry has no second effect, and `delete_status` tells what a room's deletion did (docs/admin-api.md).

An admin deletes a room with `new_room_user_id`, and repeats the request as after a lost answer. The repeat may be refused.
There must be one room of notice, and the status must name the one that Ann was moved to.

--control does not repeat it.
"""

from forkcheck.common import escape
from ops import CONTROL, run, sites
from warden_kit import api, new_admin, try_api


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        admin, ann = await new_admin(site), await site.user("ann")
        room, order = escape(await ann.create_room()), {"new_room_user_id": admin.user, "block": True}
        await api(admin, "DELETE", f"/v1/rooms/{room}", order)
        if not CONTROL:
            print("the repeat gets", await try_api(admin, "DELETE", f"/v1/rooms/{room}", order))
        made, [moved_to] = [(await it.must("GET", "/joined_rooms"))["joined_rooms"] for it in (admin, ann)]
        told = [it["shutdown_room"] for it in (await api(admin, "GET", f"/v2/rooms/{room}/delete_status"))["results"]]
        is_told = any(it["new_room_id"] == moved_to and ann.user in it["kicked_users"] for it in told)
        return [f"there are {len(made)} rooms of notice"] * (len(made) > 1) + ["the status names neither Ann nor her new room"] * (
            not is_told
        )


run(main)
