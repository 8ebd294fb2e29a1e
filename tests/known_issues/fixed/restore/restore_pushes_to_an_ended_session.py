"""After a restore, a phone whose session had been ended is pushed no message.

1. Ann, who is linked to a provider, has a pusher. That is the moment to restore.
2. The operator unlinks her, which ends her sessions and their pushes.
3. The archive is restored to the moment. Her token stays ended. Bob writes, and her phone must not get that.

With --control she logs out instead of being unlinked.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, gateway, in_room, run, say, set_pusher, sites
from promises.client import eventually
from rigs.launch import next_address


async def main() -> list[str]:
    async with sites() as (site,), gateway(site) as pushed:
        with_archive(site)
        site.settings += f'[sign_on.ldap]\nurl = "ldap://{next_address()}"\nbase = "dc=test"\n'
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        link = ["ann", "--provider", "ldap", "--subject", "1"]
        await site.must("accounts", "link", *link)
        room = await bob.create_room()
        await ann.must("POST", in_room(room, "join"), {})
        await set_pusher(ann)

        async def is_pushed(text: str, seconds: float) -> bool:
            async def has_come() -> bool:
                return text in str(pushed)

            await say(bob, room, text)
            return await eventually(has_come, seconds)

        assert await is_pushed("at first", 20)
        await asyncio.sleep(8)
        moment = stamp()
        await (ann.must("POST", "/logout", {}) if CONTROL else site.must("accounts", "unlink", *link))
        assert not await is_pushed("once she is out", 8)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0, output
        site.start()
        await site.in_order()
        assert (await ann.call("GET", "/account/whoami")).status == 401
        return ["her token gets 401, and her phone is pushed the text of new messages"] * await is_pushed("a secret", 10)


run(main)
