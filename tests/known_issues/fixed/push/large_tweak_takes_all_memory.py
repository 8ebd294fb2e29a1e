"""Nothing that one user does within the limits stops a node (docs/promises.md), and a user's rules may take 1 MiB (docs/push.md).

Eve offers a push rule whose tweak is 100 KB of `[{"":0},...]`, which takes 90 times as much when it is parsed. It may be refused with
413. She then sets one with as much as is taken, and 20 pushers. Ann sends her 20 messages. Each must be pushed to each pusher and be
listed with its tweak, and the node must not grow by more than 150 MiB. With `--control` the tweak is small.
"""

from bridge_kit import soon
from odd_json import crashes, peak_mib
from ops import CONTROL, gateway, in_room, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,), gateway(site) as pushes:
        await site.launch("node-1")
        ann, eve = await site.user("ann"), await site.user("eve")
        room = await ann.create_room()
        await eve.must("POST", in_room(room, "join"), {})
        for objects in (1,) if CONTROL else (14_000, 500):
            value = [{"": 0}] * objects
            actions = ["notify", {"set_tweak": "org.example.tweak", "value": value}]
            if (reply := await eve.call("PUT", "/pushrules/global/override/all", {"conditions": [], "actions": actions})).status != 413:
                break
        reply.ok("setting the rule")
        pusher = {"kind": "http", "app_id": "app", "app_display_name": "App", "device_display_name": "Phone", "lang": "en"}
        for nth in range(20):
            await eve.must(
                "POST", "/pushers/set", pusher | {"pushkey": str(nth), "data": {"url": "https://push.test/_matrix/push/v1/notify"}}
            )
        before = peak_mib(site.nodes["node-1"])
        sent = [await say(ann, room, "hello") for _ in range(20)]
        listed = (await eve.must("GET", "/notifications?limit=100"))["notifications"]
        are_pushed = await soon(lambda: len({(it["event_id"], it["devices"][0]["pushkey"]) for it in pushes}) == 20 * len(sent), 60)
        if faults := crashes(site):
            return faults
        grown = peak_mib(site.nodes["node-1"]) - before
        are_whole = all(it["devices"][0]["tweaks"] == {"org.example.tweak": value} for it in pushes)
        faults += ["some pushes never came, or lack the tweak"] * (not are_pushed or not are_whole)
        faults += ["the list lacks some, or their actions"] * ([it["actions"] for it in listed] != [actions] * len(sent))
        return faults + [f"the node grew by {grown} MiB"] * (grown > 150)


run(main)
