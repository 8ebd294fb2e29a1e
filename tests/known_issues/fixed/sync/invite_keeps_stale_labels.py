"""In /v4/sync, a room's `is_dm` and `lists` follow `m.direct` and its tags, also while the user is only invited.

--control: the user has joined.
"""

from typing import Any

from forkcheck.common import escape
from ops import CONTROL, in_room, run, sites
from promises.client import request

FILTERS = {"all": {}, "groups": {"is_dm": False}, "plain": {"not_tags": ["u.work"]}}


async def main() -> list[str]:
    async def slide(name: str, pos: str | None) -> Any:
        listed = {"timeline_limit": 1, "required_state": {}, "filters": FILTERS[name]}
        body = {"conn_id": name, "lists": {name: listed}} | ({"pos": pos} if pos else {})
        return (await request(site.session, "POST", f"{bob.url}/_matrix/client/v4/sync", bob.token, body)).body

    async with sites() as (site,):
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        await ann.must("POST", in_room(room, "invite"), {"user_id": bob.user})
        if CONTROL:
            await bob.must("POST", in_room(room, "join"), {})
        first = {name: await slide(name, None) for name in FILTERS}
        await bob.must("PUT", f"/user/{escape(bob.user)}/account_data/m.direct", {ann.user: [room]})
        await bob.must("PUT", f"/user/{escape(bob.user)}/rooms/{escape(room)}/tags/u.work", {})
        faults = []
        for name, field, value in [("all", "is_dm", True), ("groups", "lists", []), ("plain", "lists", [])]:
            news = (await slide(name, first[name]["pos"]))["rooms"].get(room, {})
            held = ({"lists": []} if news.get("initial") else first[name]["rooms"][room]) | news
            faults += [f"the list {name} holds {field}: {held[field]}"] * (held[field] != value)
        return faults


run(main)
