"""A restart of a delayed event, once acknowledged, holds (docs/calls.md), and no abandoned write lands over a later one (Never late).

Ann schedules two messages for an hour ahead. She asks a paused worker to send the one and cancel the other, and hangs up after 3 s.
At another worker she finds both still scheduled, and restarts them, with 200. The first worker resumes. Both must still be
scheduled. With `--control` the paused worker is sent nothing.
"""

import asyncio
import signal

from fed import main
from ops import CONTROL, in_room, sites
from promises.client import request


async def case() -> str | None:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1")
        ann, worker = await site.user("ann"), site.nodes["sync-1"]
        room, ids = await ann.create_room(), {}
        for action in ("send", "cancel"):
            body = {"delay_ms": 3_600_000, "content": {"msgtype": "m.text", "body": action}}
            ids[action] = (await ann.at(worker.url).must("PUT", in_room(room, f"delayed_event/m.room.message/{action}"), body))["delay_id"]

        async def act(url: str, name: str, action: str) -> int:
            return (await request(site.session, "POST", f"{url}/_matrix/client/v1/delayed_events/{name}/{action}", ann.token, {}, 3)).status

        worker.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        given_up = [] if CONTROL else [act(worker.url, name, action) for action, name in ids.items()]
        assert not any(await asyncio.gather(asyncio.sleep(3), *given_up))
        assert [await act(ann.url, name, "restart") for name in ids.values()] == [200, 200]
        worker.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(5)
        landed = [action for action, name in ids.items() if await act(ann.url, name, "restart") == 409]
        return f"an abandoned {' and an abandoned '.join(landed)} landed over an acknowledged restart" if landed else None


main(case)
