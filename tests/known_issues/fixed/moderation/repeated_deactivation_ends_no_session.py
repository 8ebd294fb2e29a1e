"""No request begun after an acknowledged deactivation can use the token, and a takedown holds on every worker once it returns.

Ann writes at `sync-2`, which then reaches only her room's stores. Those have links of 200 ms to `sync-1` and the other stores.
An admin deactivates her at `sync-1` by `PUT /v2/users`,
and repeats that while the first request still waits for the silent worker. The repeat gets 200. Ann's next message must not get 200.
With `--control` the repeat is `POST /v1/deactivate`.
"""

import asyncio

from admin_kit import api
from fed import CONTROL, in_room, main, say
from forkcheck.common import escape
from promises.client import Device, eventually, open_session
from promises.cluster import partition_of
from rig import proxied


async def case() -> str | None:
    async with open_session() as session, proxied(log=1, store=6) as (cluster, links):
        await cluster.listening()
        one, two = cluster.with_role("sync")
        groups = await cluster.groups()

        def stores(owner: str) -> frozenset[str]:
            return groups[str(partition_of(owner))].replicas

        near = stores("@ann:tern.test")
        name = next(it for n in range(999) if stores(f"@{(it := f'warden{n}')}:tern.test") == near)
        admin, ann = await Device.register(session, one.url, name), await Device.register(session, two.url, "ann")
        await cluster.admin("accounts", "make-admin", name)
        while stores(room := await ann.create_room()) & near:
            pass
        for _ in range(3):
            await say(ann, room, "hello")
            await asyncio.sleep(1)
        links.cut([two], [one, *cluster.with_role("log"), *(cluster.nodes[it] for it in near)])
        links.cut([one, *(cluster.nodes[it] for it in near)], [cluster.nodes[it] for it in stores(room)], 200)
        path = f"/v2/users/{escape(ann.user)}"
        first = asyncio.create_task(api(admin, "PUT", path, {"deactivated": True}))

        async def is_stored() -> bool:
            return bool((await api(admin, "GET", path))["deactivated"])

        assert await eventually(is_stored, 5, 0.005) and not first.done()
        await (api(admin, "POST", f"/v1/deactivate/{escape(ann.user)}", {}) if CONTROL else api(admin, "PUT", path, {"deactivated": True}))
        reply = await ann.call("PUT", in_room(room, "send/m.room.message/late"), {"msgtype": "m.text", "body": "late"})
        links.heal()
        await asyncio.gather(first, return_exceptions=True)
        print(reply)
        return f"a message begun after the deactivation's 200 got {reply}" if reply.status == 200 else None


main(case)
