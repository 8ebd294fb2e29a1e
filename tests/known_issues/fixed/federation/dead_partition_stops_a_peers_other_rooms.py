"""A partition with no majority holds up only those who need it.

b.test has six stores. Two are killed, which leaves Dave's room without a majority. Bob's account, his room, Alice's name and
the keys of both servers are all on other partitions. Alice, on another server, writes once in Dave's room.
She then writes to Bob, in his room and to his device, while he writes to her.

The fault is that Bob does not get both within 150 s, although his own message reaches her. In so young a room the
message is fetched after a minute, by the errand that follows a join.
`--control`: the same stores are killed, and Alice writes nothing in Dave's room.
"""

import asyncio
import itertools

from fed import CONTROL, has, join, main, must_arrive, network, say
from mixed import answers, send_to_device
from promises.client import Device, eventually
from promises.cluster import partition_of

# So that the keys of both servers lie on one partition.
PEER = next(name for n in itertools.count() if partition_of(name := f"a{n}.test") == partition_of("b.test"))


async def case() -> str | None:
    async with network(PEER, "b.test", shapes={"b.test": {"log": 1, "store": 6, "sync": 1}}) as net:
        cluster = net.servers["b.test"]
        groups = {int(name): it.replicas for name, it in (await cluster.groups()).items() if name.isdigit()}
        for pair in itertools.combinations([it.name for it in cluster.with_role("store")], 2):
            dead = {number for number, replicas in groups.items() if set(pair) <= replicas}
            if dead and not dead & {partition_of(PEER), partition_of("b.test")}:
                break
        else:
            raise RuntimeError("no two stores fit")

        async def user(server: str, name: str) -> Device:
            names = (f"{name}{number}" for number in itertools.count())
            return await net.user(server, next(it for it in names if partition_of(f"@{it}:{server}") not in dead))

        async def room_of(guest: Device, is_dead: bool) -> str:
            while (partition_of(room := await alice.create_room()) in dead) != is_dead:
                pass
            await join(guest, room, PEER)
            await must_arrive(guest, room, await say(alice, room, "before"))
            return room

        alice, bob, dave = await user(PEER, "alice"), await user("b.test", "bob"), await user("b.test", "dave")
        bobs, daves = await room_of(bob, False), await room_of(dave, True)
        token = (await bob.sync())["next_batch"]
        for name in pair:
            cluster.nodes[name].kill()
        await asyncio.sleep(4)
        await must_arrive(bob, bobs, await say(alice, bobs, "Bob's room does without that partition"))
        began = len(net.calls)
        if not CONTROL:
            await say(alice, daves, "for Dave")
        await asyncio.sleep(2)
        message = await say(alice, bobs, "for Bob")
        assert (await send_to_device(alice, bob, {"room": "key"})).status == 200
        await must_arrive(alice, bobs, await say(bob, bobs, "for Alice"))

        async def has_both() -> bool:
            return await has(bob, bobs, message) and bool((await bob.sync(token)).get("to_device", {}).get("events"))

        arrived = await eventually(has_both, 150, 1)
        print(f"Partitions {sorted(dead)} are down. Answers to the peer's transactions:", answers(net, PEER, "b.test", began))
        return None if arrived else "that server's transactions no longer reach the rooms and devices of healthy partitions"


main(case)
