"""An erased user's member events are redacted for every user where they are given as state (docs/accounts.md).

Ann kicks Eve while another server, on a side branch, takes Ann's power away. Eve erases her account, and Cat
joins afterwards. Then the branch arrives and undoes the kick. No sync of Cat's may have Eve's name.
With `--control` the branch arrives before the erasure.
"""

import asyncio
import json

from aiohttp import ClientSession
from forkcheck.common import escape
from promises.client import Device

from sync.common import CONTROL, CannotTell, federated, run, set_state, sync

NAME = "Eve Realname"


async def case(session: ClientSession) -> str | None:
    async with federated(session) as stage:
        owner, peer, room, path = stage.ann, stage.peer, stage.room, f"/rooms/{escape(stage.room)}"
        ann, eve, cat = [await Device.register(session, owner.url, name) for name in ("moderator", "eve", "cat")]
        await eve.set_name(NAME)
        for user in (ann, eve):
            await user.must("POST", f"{path}/join", {})
        levels = {"users": {owner.user: 100, stage.bob: 100, ann.user: 50}}
        fork = await peer.adopt(room, await set_state(owner, room, "m.room.power_levels", levels))
        demotion = peer.build([fork], stage.bob, ("m.room.power_levels", ""), {"users": levels["users"] | {ann.user: 0}})
        await ann.must("POST", f"{path}/kick", {"user_id": eve.user})
        if CONTROL:
            await stage.deliver(demotion)
        await eve.must("POST", "/account/deactivate", {"erase": True, "auth": eve.password_auth()})
        await asyncio.sleep(2)
        await cat.must("POST", f"{path}/join", {})
        if NAME in json.dumps(first := await sync(cat, use_state_after="true")):
            raise CannotTell("the erasure had no effect")
        poll = asyncio.create_task(sync(cat, first["next_batch"], use_state_after="true", timeout=2000))
        if not CONTROL:
            await stage.deliver(demotion)
        answer = await poll
        await asyncio.sleep(3)
        print("Eve's membership 3 s later:", await cat.member(room, eve.user))
        return "a user who joined after the erasure is synced the erased name" if NAME in json.dumps(answer) else None


run(case)
