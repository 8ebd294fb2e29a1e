"""A deactivation ends the account's invites (moderation.md).

Bob invites Ann at a sync node whose links to the store are held, and which is then paused. She closes her account at another. Then the
invite gets through. With `--control` no link is held.
"""

import signal

from cases import CONTROL, run
from ops import in_room
from promises.client import Device, eventually, open_session
from rig import proxied

# A node that is paused before it has checked an invite refuses it, so rounds are played until so many have come.
INVITES = 1 if CONTROL else 6


async def case() -> str | None:
    async with proxied(log=1) as (cluster, links), open_session() as session:
        slow, well = cluster.with_role("sync")
        paths: list[tuple[Device, str]] = []

        async def memberships() -> list[str]:
            """Ann has none in a room that the invite has not reached."""
            replies = [await bob.call("GET", path) for bob, path in paths]
            return [it.body.get("membership", "unknown") for it in replies if it.status != 404]

        async def are_ended() -> bool:
            return set(await memberships()) <= {"leave"}

        async def have_enough_come() -> bool:
            return len(await memberships()) >= INVITES

        for nth in range(10 * INVITES):
            ann, bob = [await Device.register(session, well.url, f"{it}{nth}") for it in ("ann", "bob")]
            room = await bob.create_room()
            for user in ann, bob:
                await user.at(slow.url).sync()
            links.set([slow] * (not CONTROL), cluster.with_role("store"))
            await bob.at(slow.url).call("POST", in_room(room, "invite"), {"user_id": ann.user}, patience=0.15 * (1 + nth // INVITES))
            slow.process.send_signal(signal.SIGSTOP)
            await ann.insist("POST", "/account/deactivate", {"auth": ann.password_auth(), "erase": True})
            links.heal()
            slow.process.send_signal(signal.SIGCONT)
            paths.append((bob, bob.member_path(room, ann.user)))
            if await eventually(have_enough_come, 3):
                return None if await eventually(are_ended, 60) else "the closed account is invited"
        raise RuntimeError("too few invites got through")


run(case)
