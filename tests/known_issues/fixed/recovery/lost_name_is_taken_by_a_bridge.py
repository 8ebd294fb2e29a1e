"""If an account is given up and a room that it joined is not, its name cannot be registered (runbook, "History is lost").

1. Six stores hold four partitions. The disks of one partition's three stores are copied.
2. People register, and join Ann's private rooms.
3. Those three stores go back to the copies, and recovery is forced. Some accounts are lost, and some of the rooms are not.
4. A bridge, whose namespace is not exclusive, registers a lost name for a stranger. That must be refused.

With --control the stranger tries to register it in person.
"""

import asyncio
import json
from dataclasses import replace

from ops import CONTROL, in_room, patiently, run, say, sites
from promises.client import eventually
from restoring import new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", "sync-1", *(f"store-{number}" for number in range(1, 7)))
        bridge, ann = await new_bridge(site, "@user.*"), await site.user("ann")
        rooms = [await ann.create_room(preset="private_chat") for _ in range(8)]
        old = list(json.loads(await site.must("status", "--json"))["groups"][1]["replicas"])
        await site.stop()
        site.copy_disks(*old)
        site.start()
        await site.in_order()
        people = [await site.user(f"user{number}") for number in range(16)]
        for room in rooms:
            for person in people:
                await patiently(ann, "POST", in_room(room, "invite"), {"user_id": person.user})
                await patiently(person, "POST", in_room(room, "join"), {})
            await say(ann, room, "a private word")
        await site.stop()
        site.roll_back(*old)
        site.start()

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        async def is_forced() -> bool:
            return "new epoch" in (await site.admin("force-recovery", "--accept-lost-writes"))[1]

        assert await eventually(is_lost, 40, 0.5) and await eventually(is_forced, 40, 1)
        await site.in_order()
        await asyncio.sleep(2)
        lost = [it for it in people if (await it.call("GET", "/account/whoami")).status == 401]
        name = lost[0].user[1:].split(":")[0]
        if CONTROL:
            body = {"username": name, "password": "a long password", "auth": {"type": "m.login.dummy"}}
            reply = await replace(bridge, token="").call("POST", "/register", body)
        else:
            reply = await bridge.call("POST", "/register", {"username": name, "type": "m.login.application_service"})
        if reply.status != 200:
            assert reply.body["errcode"] == "M_USER_IN_USE", reply
            print("HOLDS")
            return []
        reads = json.dumps(await replace(bridge, token=reply.body["access_token"]).sync()).count("a private word")
        print(f"BUG: the bridge registered the lost {lost[0].user}, and that account reads {reads} private rooms")
        return ["a lost name was registered"]


run(main)
