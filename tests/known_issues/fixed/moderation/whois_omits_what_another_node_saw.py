"""`whois` lists an address whichever sync node saw it (moderation.md).

Ann makes a request at one of two sync nodes. Both are then restarted in turn. With `--hung` hers is paused instead, and a refusal is right
too. With `--control` neither happens.
"""
# Also: --hung

import signal
import sys

from cases import CONTROL, run
from forkcheck.common import escape
from ops import sites
from warden_kit import new_admin, try_api

HUNG = "--hung" in sys.argv


async def case() -> str | None:
    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1", "sync-2")
        hers, other = site.nodes["sync-2"], site.nodes["sync-1"]
        admin, ann = (await new_admin(site)).at(other.url), await site.user("ann")
        headers = {"Authorization": f"Bearer {ann.token}", "X-Forwarded-For": "192.0.2.7"}
        async with site.session.get(f"{hers.url}/_matrix/client/v3/devices", headers=headers) as got:
            assert got.status == 200
        if HUNG and not CONTROL:
            hers.process.send_signal(signal.SIGSTOP)
        for name in [] if HUNG or CONTROL else ["sync-2", "sync-1"]:
            await site.stop(name)
            site.start(name)
            await site.in_order()
            await site.listening()
        reply = await try_api(admin, "GET", f"/v1/whois/{escape(ann.user)}")
        hers.process.send_signal(signal.SIGCONT)
        return None if "192.0.2.7" in str(reply.body) or (HUNG and reply.status == 503) else f"whois gives {reply}"


run(case)
