"""A deactivation ends the account's invites (moderation.md).

Bob invites Ann at a sync node whose links to the store are held, and which is then paused. She closes her account at another. Then the
invite gets through. With `--control` no link is held.
"""

import asyncio
import signal

from cases import CONTROL, run
from ops import in_room
from promises.client import Device, eventually, open_session
from rig import proxied


async def case() -> str | None:
    async with proxied(log=1) as (cluster, links), open_session() as session:
        slow, well = cluster.with_role("sync")
        for nth in range(1 if CONTROL else 4):
            ann, bob = [await Device.register(session, well.url, f"{it}{nth}") for it in ("ann", "bob")]
            room = await bob.create_room()
            for user in ann, bob:
                await user.at(slow.url).sync()
            links.set([slow] * (not CONTROL), cluster.with_role("store"))
            await bob.at(slow.url).call("POST", in_room(room, "invite"), {"user_id": ann.user}, patience=0.15)
            slow.process.send_signal(signal.SIGSTOP)
            await ann.insist("POST", "/account/deactivate", {"auth": ann.password_auth(), "erase": True})
            links.heal()
            slow.process.send_signal(signal.SIGCONT)
            # So that the invite has usually come. If it has not, this round shows nothing.
            await asyncio.sleep(4)

            path = bob.member_path(room, ann.user)

            async def is_ended(bob: Device = bob, path: str = path) -> bool:
                return (await bob.call("GET", path)).body.get("membership") != "invite"

            if not await eventually(is_ended, 60):
                return "the closed account is invited"
        return None


run(case)
