"""An admin's redaction of a user covers all that they had written when it was asked for, or does not report success.

One worker is paused. Through the other, Eve joins a room and writes spam, which is acknowledged. Only then does the admin ask
the paused worker to redact her, and waits. It resumes 1.5 s later, and then waits 0.8 s for the log. If the task is reported
complete, the spam must be gone. This is tried up to six times. With --control Eve joins before the pause.
"""

import asyncio
import signal

from ops import CONTROL, bodies, patiently, run, say, sites
from promises.client import request


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1", "sync-1")
        ann, worker, core = await site.user("ann"), site.nodes["sync-1"], site.nodes["node-1"].process
        await site.must("accounts", "make-admin", "ann")
        room, api = await ann.create_room(), "/_synapse/admin/v1/user"
        for n in range(6):
            eve = await site.user(f"eve{n}")
            if CONTROL:
                await patiently(eve, "POST", f"/join/{room}", {})
            await patiently(ann.at(worker.url), "GET", "/account/whoami")
            worker.process.send_signal(signal.SIGSTOP)
            for _ in range(150):  # The worker has much to catch up on.
                await say(ann, room, "chat")
            await asyncio.sleep(1)
            await patiently(eve, "POST", f"/join/{room}", {})
            await say(eve, room, f"spam {n}")
            asked = asyncio.create_task(request(site.session, "POST", f"{worker.url}{api}/{eve.user}/redact", ann.token, {"rooms": []}))
            await asyncio.sleep(1.4)
            core.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.1)
            worker.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.8)
            core.send_signal(signal.SIGCONT)
            print(reply := await asked)
            if reply.status == 200:
                await asyncio.sleep(2)
                status = await request(site.session, "GET", f"{site.urls[0]}{api}/redact_status/{reply.body['redact_id']}", ann.token)
                print(status)
                if f"spam {n}" in await bodies(ann, room):
                    return [f"the redaction gets 200, its status is {status}, and the spam stays"]
            await site.in_order()
        return []


run(main)
