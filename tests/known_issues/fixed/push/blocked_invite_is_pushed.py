"""Invites that came before a block "are neither synced nor pushed while the block lasts" (docs/moderation.md), and an event is
judged by the user's present rules (docs/push.md).

While the gateway is down, Eve invites Ann and writes to Bob. Ann then blocks invites, and Bob ignores Eve. The gateway returns.
Nothing of Eve's may be pushed. With `--control` they do so before Eve acts.
"""

import asyncio

from fed import main
from forkcheck.common import escape
from ops import CONTROL, in_room, say, set_pusher, sites
from warden_kit import Gateway, soon


async def case() -> str | None:
    async with sites() as (site,), Gateway(site) as gateway:
        await site.launch("node-1")
        ann, bob, cat, eve = [await site.user(it) for it in ("ann", "bob", "cat", "eve")]
        hall, den = await cat.create_room(), await eve.create_room()
        for user, room in ((ann, hall), (bob, hall), (bob, den)):
            await user.must("POST", in_room(room, "join"), {})
        await set_pusher(ann)
        await set_pusher(bob)

        async def shut_out() -> None:
            await ann.must("PUT", f"/user/{escape(ann.user)}/account_data/m.invite_permission_config", {"default_action": "block"})
            await bob.must("PUT", f"/user/{escape(bob.user)}/account_data/m.ignored_user_list", {"ignored_users": {eve.user: {}}})

        async def pester() -> None:
            await eve.call("POST", in_room(den, "invite"), {"user_id": ann.user, "reason": "abuse"})
            await say(eve, den, "abuse")

        gateway.is_down = True
        for step in (shut_out, pester) if CONTROL else (pester, shut_out):
            await step()
            await asyncio.sleep(1.5)
        gateway.is_down = False
        last = await say(cat, hall, "hello")
        assert await soon(lambda: sum(it.get("event_id") == last for it in gateway.taken) == 2, 30)
        pushed = [f"{it['type']} to {it['devices'][0]['pushkey']}" for it in gateway.taken if it.get("sender") == eve.user]
        return f"pushed after the block and the ignoring were acknowledged: {', '.join(pushed)}" if pushed else None


main(case)
