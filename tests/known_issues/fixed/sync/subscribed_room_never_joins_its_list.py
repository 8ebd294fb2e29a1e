"""On /v4/sync a room that comes into a list's range is told with that list in `lists` (docs/sliding-sync.md).

Ann has three rooms, a list whose range holds one, and a subscription to the oldest. She widens the range to all three, and syncs twice.
Her client must then hold each room with the list's name.
With `--control` she has no subscription.
"""

from aiohttp import ClientSession
from promises.client import Device, request

from sync.common import CONTROL, run, serving


async def case(session: ClientSession) -> str | None:
    async with serving() as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        rooms, held, wants = [await ann.create_room() for _ in range(3)], {}, {"timeline_limit": 1, "required_state": {}}
        body = {"room_subscriptions": {} if CONTROL else {rooms[0]: wants}}
        for end in (0, 2, 2):
            body["lists"] = {"all": wants | {"range": [0, end]}}
            answer = (await request(session, "POST", ann.url + "/_matrix/client/v4/sync", ann.token, body)).body
            body["pos"] = answer["pos"]
            held |= {room: entry["lists"] for room, entry in answer["rooms"].items() if "lists" in entry}
        if (lists := [held.get(room, []) for room in rooms]) != [["all"]] * 3:
            return f"the range covers all {answer['lists']['all']['count']} rooms, and the client holds them in the lists {lists}"


run(case)
