"""Once the admin API calls a room deleted, no alias may name it.

The alias's partition has one copy up of three. The room's member must be out all the same, and the deletion must end once that
partition is back. With --control it has all.
"""

from ops import run
from promises.client import eventually
from stranded_alias import stranded_alias
from warden_kit import api, try_api


async def main() -> list[str]:
    async with stranded_alias() as (stage, ann, room, path):

        async def is_complete() -> bool:
            return (await api(ann, "GET", f"/v2/rooms/delete_status/{room}"))["status"] == "complete"

        deletion = await try_api(ann, "DELETE", f"/v1/rooms/{room}", {})
        assert deletion.status in (200, 503), deletion
        assert (await api(ann, "GET", f"/v2/rooms/delete_status/{room}"))["shutdown_room"]["kicked_users"].count(ann.user) == 1
        if deletion.status != 200 and not await is_complete():
            await stage.heal()
            assert await eventually(is_complete, 120, 0.2)
            await api(ann, "DELETE", f"/v1/rooms/{room}", {})
        reply = await ann.call("GET", path)
        return [f"the room is deleted, and its alias gets {reply}"] * (reply.status != 404)


run(main)
