"""A partition that is down holds up only those who need it, and a phone that changes hands loses its last owner's pusher.

Three of six stores are killed, and the worker restarts. A healthy user sets a pusher with a new key, which must be acknowledged.
One with the key of a user on a dead partition must not be, until that is back. With `--control` no store is killed.
"""

from cases import CONTROL, verdict
from outage import staged
from promises.client import Device, eventually
from rigs.launch import next_address


async def is_set(device: Device, key: str, patience: float = 10) -> bool:
    pusher = {"kind": "http", "app_id": "app", "pushkey": key, "app_display_name": "App", "lang": "en"}
    pusher |= {"device_display_name": "Phone", "data": {"url": "https://push.test/_matrix/push/v1/notify"}}
    return (await device.call("POST", "/pushers/set", pusher, patience=patience)).status == 200


async def main() -> tuple[bool, str]:
    async with staged(log=1, sync=1, peers={"push.test": f"http://{next_address()}"}) as stage:
        ann, dave = await stage.user(), await stage.user(doomed=True)
        assert await eventually(lambda: is_set(dave, "second hand"), 60, 0.2)
        for store in stage.trio * (not CONTROL):
            store.kill()
        await stage.restart_workers()
        if not await eventually(lambda: is_set(ann, "new"), 40, 0.2):
            return True, "a pusher with a new key waits"
        if await is_set(ann, "second hand", 2) and not CONTROL:
            return True, "a key was taken while its last owner kept it"
        await stage.heal()
        assert await eventually(lambda: is_set(ann, "second hand"), 60, 0.2)
        left = (await dave.insist("GET", "/pushers"))["pushers"]
        return bool(left), f"its last owner has {len(left)} pushers"


verdict(main)
