"""Once the admin API has deleted a room, no alias may name it.

The alias's partition has one copy up of three. With --control it has all.
"""

from ops import run
from stranded_alias import stranded_alias
from warden_kit import api


async def main() -> list[str]:
    async with stranded_alias() as (_, ann, room, path):
        await api(ann, "DELETE", f"/v1/rooms/{room}", {"block": True})
        reply = await ann.call("GET", path)
        return [f"the room is deleted, and its alias gets {reply}"] * (reply.status != 404)


run(main)
