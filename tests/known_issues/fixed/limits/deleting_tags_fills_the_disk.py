"""An account stops at its quota (limits.md), also if it only deletes.

Eve has 1 MB of tags for a room, on a disk of 512 MiB. She deletes 300 short ones, and each deletion stores the rest again. The disk must
not fill.
"""

from cases import noise, run
from ops import sites


async def case() -> str | None:
    async with sites() as (site,):
        await site.launch("node-1", edit=lambda plan: plan + "disk_quota_mib = 512\n")
        eve, bob = await site.user("eve"), await site.user("bob")
        path = f"/user/{eve.user}/rooms/!a:{site.name}"
        await eve.must("PUT", f"{path}/account_data/m.tag", {"tags": {f"t{n}": {} for n in range(300)} | {"pad": {"a": noise(970_000)}}})
        for n in range(300):
            if (await eve.call("DELETE", f"{path}/tags/t{n}")).status != 200:
                break
        reply = await bob.call("POST", "/createRoom", {})
        return f"the disk has filled, and Bob gets {reply}" if "nearly full" in site.log("node-1") or reply.status != 200 else None


run(case)
