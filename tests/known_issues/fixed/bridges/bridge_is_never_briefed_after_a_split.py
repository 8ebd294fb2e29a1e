"""After a restore, a bridge with `org.matrix.msc3202` gets its events and its devices' key counts (bridges.md).

1. There are 12 rooms with aliases, and the partition is split. A bridge's device uploads a one-time key.
2. A backup is restored, which drops the key. Ann speaks.
3. Within 25 s the bridge must get her message, and the count of 0.

With --control the rooms have no alias.
"""

from bridge_kit import Bridge, listening, soon
from ops import CONTROL, in_room, run, say, sites

COUNTS, KIND = "org.matrix.msc3202.device_one_time_keys_count", "signed_curve25519"


async def main() -> list[str]:
    async with sites() as (site,), listening(Bridge()) as bridge:
        site.partitions = 1
        await site.launch("node-1")
        bot = await bridge.add(site, site.session, {"receive_ephemeral": True, "org.matrix.msc3202": True})
        ann = await site.user("ann")
        for nth in range(12):
            room = await ann.create_room(**({} if CONTROL else {"room_alias_name": f"room{nth}"}))
        await bot.must("POST", in_room(room, "join"), {})
        await bot.call("PUT", "/devices/BOT", {})
        await bot.must("POST", "/keys/upload?device_id=BOT", {"one_time_keys": {f"{KIND}:a": "a"}})

        def told() -> list[int]:
            return [it[COUNTS][bot.user]["BOT"][KIND] for it in bridge.taken.values() if COUNTS in it][-1:]

        assert await soon(lambda: told() == [1])
        await site.must("split", "partition-0")
        await site.in_order()
        await site.must("backup", site.folder / "backup")
        await site.restore(site.folder / "backup")
        event = await say(ann, room, "we are back")
        await soon(lambda: bridge.has(event) and told() == [0], 25)
        return ["the bridge gets no event"] * (not bridge.has(event)) + ["it is not told that its keys are gone"] * (told() != [0])


run(main)
