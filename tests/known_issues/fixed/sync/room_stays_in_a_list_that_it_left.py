"""A room that no longer passes a list's filter comes once more, and on /v4/sync without that list in `lists` (docs/sliding-sync.md).

Ann syncs a list of direct chats on one connection, and a list of a space's children on another. Each holds one room.
She takes the room out of `m.direct` and out of the space, and syncs twice more. Neither connection may still hold it in its list.
With `--control` the list goes by a tag, which she removes.
"""

from aiohttp import ClientSession
from forkcheck.common import escape
from promises.client import Device, request

from sync.common import CONTROL, run, serving, set_state


async def case(session: ClientSession) -> str | None:
    async with serving() as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        room, space = await ann.create_room(), await ann.create_room(creation_content={"type": "m.space"})
        own, wrong = f"/user/{escape(ann.user)}", []

        async def label(is_in: bool) -> None:
            await ann.must("PUT", f"{own}/account_data/m.direct", {"@bob:tern.test": [room] * is_in})
            await ann.must("PUT" if is_in else "DELETE", f"{own}/rooms/{escape(room)}/tags/u.work", {})
            await set_state(ann, space, "m.space.child", {"via": ["tern.test"]} if is_in else {}, room)

        for filters in [{"tags": ["u.work"]}] if CONTROL else [{"is_dm": True}, {"spaces": [space]}]:
            name, held = next(iter(filters)), []
            body = {"conn_id": name, "lists": {name: {"range": [0, 9], "timeline_limit": 1, "required_state": {}, "filters": filters}}}
            for is_in in (True, False):
                await label(is_in)
                for _ in range(2):
                    answer = (await request(session, "POST", ann.url + "/_matrix/client/v4/sync", ann.token, body)).body
                    body["pos"], entry = answer["pos"], answer["rooms"].get(room, {})
                    held = entry.get("lists", [] if entry.get("initial") else held)
                assert held == [name] or not is_in
            wrong += [f"{name} (count {answer['lists'][name]['count']})"] * bool(held)
        if wrong:
            return f"the client is never told that the room left these lists: {', '.join(wrong)}"


run(case)
