"""`redact` takes a user's member events, and lists what stays (docs/moderation.md).

Eve has an abusive display name. Bob invites her, which copies that name, and she joins. An admin redacts all of hers.
The room's history must not show the name, unless the task lists an event that stays. With `--control` she joins uninvited.
"""

import json

from admin_kit import NEAR, new_admin, redact_all
from fed import CONTROL, history, join, main, network


async def case() -> str | None:
    async with network(NEAR) as net:
        bob, eve = await new_admin(net, "bob"), await net.user(NEAR, "eve")
        await eve.set_name("abuse")
        room = await bob.create_room(invite=[] if CONTROL else [eve.user])
        await join(eve, room, NEAR)
        staying = await redact_all(bob, eve)
        shown = [it["content"]["membership"] for it in await history(bob, room) if "abuse" in json.dumps(it)]
        return f"nothing is said to stay, but her name is in these member events: {shown}" if shown and not staying else None


main(case)
