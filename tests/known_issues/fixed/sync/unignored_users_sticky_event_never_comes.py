"""A sticky event reaches every joined device while it lasts, whatever its timeline has (docs/calls.md).

Cat ignores Ann, who joins a call with a sticky event. Cat syncs, stops ignoring Ann, and syncs again.
Her device must then hold each sticky event that a new device of hers gets.
With `--control` she does not sync while she ignores Ann.
"""

import json

from aiohttp import ClientSession
from forkcheck.common import escape
from promises.client import Device

from sync.common import CONTROL, run, serving, sync


async def case(session: ClientSession) -> str | None:
    async with serving() as cluster:
        ann, cat = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "cat")]
        room, ignored = await ann.create_room(), f"/user/{escape(cat.user)}/account_data/m.ignored_user_list"
        await cat.must("POST", f"/join/{escape(room)}", {})
        await cat.must("PUT", ignored, {"ignored_users": {ann.user: {}}})
        answers = [await sync(cat)]
        event = (await ann.must("PUT", f"/rooms/{escape(room)}/send/m.rtc.member/1?sticky_duration_ms=600000", {}))["event_id"]
        if not CONTROL:
            answers.append(await sync(cat, answers[-1]["next_batch"]))
        await cat.must("PUT", ignored, {"ignored_users": {}})
        for _ in range(2):
            answers.append(await sync(cat, answers[-1]["next_batch"], timeout=1000))
        if event in json.dumps(await sync(cat)) and event not in json.dumps(answers):
            return "an initial sync has Ann's sticky event, and the device that kept syncing never gets it"


run(case)
