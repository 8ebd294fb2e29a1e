"""A server that floods is put off before a disk is full (docs/limits.md, "Quota"), and stops no node (Fair).

tern.test has six stores, each as if its disk had 200 MiB. Ann has 20 devices, and none of her stores is one that counts for far.test.
Eve of far.test sends to-device messages to all of them. No store may fill, and Ann must still be able to write.
With `--control` Ann is on the partition that counts for far.test.
"""

import asyncio
import secrets

from ops import CONTROL, run, sites
from promises.cluster import PARTITIONS, partition_of
from recovering import launch_with_quotas, state_of, status

STORES = [f"store-{n}" for n in range(1, 7)]


async def main() -> list[str]:
    async with sites("tern.test", "far.test") as (site, far):
        site.partitions = PARTITIONS
        site.add("log-1", "sync-1")
        far.add("node-1")
        site.peers, far.peers = {far.name: far.urls[0]}, {site.name: site.urls[0]}
        await asyncio.gather(launch_with_quotas(site, STORES, STORES), far.launch())
        groups = (await status(site))["groups"][1:]

        def stores(owner: str) -> set[str]:
            return set(groups[partition_of(owner)]["replicas"])

        shared = 3 if CONTROL else 0
        name = next(it for n in range(999) if len(stores(f"@{(it := f'ann{n}')}:tern.test") & stores("@*:far.test")) == shared)
        ann, eve = await site.user(name), await far.user("eve")
        for _ in range(19):
            await ann.another()
        for sent in range(1, 301):
            await eve.must(
                "PUT", f"/sendToDevice/org.example/{sent}", {"messages": {ann.user: {"*": {"a": secrets.token_urlsafe(45_000)}}}}
            )
            await asyncio.sleep(0.1)
            if sent % 5:
                continue
            report = await status(site)
            full = [it for it in STORES if state_of(report, it) == "disk-full"]
            is_put_off = "@*:far.test" in site.log("sync-1")
            if len(full) > 1 or is_put_off:
                await asyncio.sleep(10)
                reply = await ann.call("PUT", f"/user/{ann.user}/account_data/org.example", {"a": 1})
                print(f"after {sent} messages: full {full}, put off: {is_put_off}, Ann gets {reply}")
                return [f"one server has filled {full}, and Ann's write gets {reply.status}"] * (reply.status != 200)
        raise RuntimeError("the server was not put off, and no disk filled")


run(main)
