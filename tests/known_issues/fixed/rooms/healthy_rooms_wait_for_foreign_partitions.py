"""A partition without a majority holds up only those who need it.

Three of six stores are killed. Every account and room that is acted on is on a healthy partition. Each of these must work within 20 s:

- `upgrade`: a room without aliases is upgraded.
- `purge`, `redact`: `halyard admin` purges a room, and redacts a user who was never in any other.
- `restricted`: a member of a healthy room joins one that allows its members, and also those of a room on a stopped partition.
- `to-device`: a message to 100 users of stopped partitions, and to one of a healthy one, reaches that one. It is tried twice.

Name some of them to judge only those. With `--control` no store is killed.
"""

import asyncio
import sys

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say, staged
from promises.client import Device


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, bob, spammer = [await stage.user() for _ in range(3)]
        zoe = await Device.register(stage.session, ann.url, stage.name("@zoe{}:tern.test")[1:].split(":")[0])
        old, purged, space, far = (
            await stage.room(ann),
            await stage.room(ann),
            await stage.room(ann, bob, spammer),
            await stage.room(await stage.user(), doomed=True),
        )
        await say(spammer, space)
        inner, allow = escape(await stage.room(ann)), [{"type": "m.room_membership", "room_id": it} for it in (space, far)]
        await ann.must("PUT", f"/rooms/{inner}/state/m.room.join_rules/", {"join_rule": "restricted", "allow": allow})
        names = [stage.name(doomed=True) for _ in range(100)]
        for name in names:
            await ann._start("/register", {"username": name[1:].split(":")[0], "auth": {"type": "m.login.dummy"}})
        await stage.strike(0 if CONTROL else 3)

        async def call(device: Device, path: str, body: dict[str, str]) -> str | None:
            reply = await device.call("POST", path, body, 20)
            return None if reply.status == 200 else str(reply)

        async def admin(*words: str) -> str | None:
            code, output = await stage.cluster.admin(*words, "--for-good")
            return output[-160:] if code else None

        async def mail() -> str | None:
            for _ in range(2):
                await ann.call("PUT", "/sendToDevice/m.room_key/1", {"messages": {it: {"*": {}} for it in [*names, zoe.user]}})
            return None if (await zoe.sync()).get("to_device", {}).get("events") else "it never came"

        acts = {
            "upgrade": lambda: call(ann, f"/rooms/{escape(old)}/upgrade", {"new_version": "11"}),
            "purge": lambda: admin("rooms", "purge", purged),
            "redact": lambda: admin("redact", spammer.user),
            "restricted": lambda: call(bob, f"/join/{inner}", {}),
            "to-device": mail,
        }
        chosen = [it for it in acts if it in sys.argv] or list(acts)
        faults = {name: fault for name, fault in zip(chosen, await asyncio.gather(*(acts[it]() for it in chosen)), strict=False) if fault}
        return bool(faults), f"of {chosen}, these failed: {faults}"


verdict(main)
