"""After lost history, a device is told of every other server's user whose keys may have changed.

Ann's tablet goes to sleep, and the one disk of her server is copied. Bob of another server adds a device, of which her phone hears. The
copy is put back, and the phone's token shows the server that history was lost. The tablet's token is from before the loss, and its
next sync must list Bob in `device_lists.changed`. With `--control` a backup is restored instead.
"""

from ops import CONTROL, federate, join_path, patiently, run, sites
from promises.client import Device, eventually, sync_path


async def is_told(device: Device, since: str, of: Device) -> bool:
    return of.user in (await patiently(device, "GET", sync_path(since))).get("device_lists", {}).get("changed", [])


async def main() -> list[str]:
    async with sites("a.test", "b.test") as (ours, theirs):
        await federate([(ours, ["node-1"]), (theirs, ["node-1"])])
        phone, bob = await ours.user("ann"), await theirs.user("bob")
        tablet, room = await phone.another(), await phone.create_room(encrypted=True)
        await patiently(bob, "POST", join_path(room, "a.test"), {})
        asleep = (await tablet.sync())["next_batch"]
        await ours.must("backup", ours.folder / "backup")
        await ours.stop()
        ours.copy_disks("node-1")
        ours.start()
        await ours.in_order()
        await patiently(bob, "POST", "/keys/upload", bob.identity())
        if not await eventually(lambda: is_told(phone, asleep, bob), 30):
            raise RuntimeError("the change never came")
        awake = (await phone.sync())["next_batch"]
        if CONTROL:
            await ours.restore(ours.folder / "backup")
        else:
            await ours.stop()
            ours.roll_back("node-1")
            ours.start()
            await ours.in_order()
        if not await is_told(phone, awake, bob):
            raise RuntimeError("the phone got no reset")
        return [] if await eventually(lambda: is_told(tablet, asleep, bob), 15, 0.2) else ["the tablet is never told of Bob's device"]


run(main)
