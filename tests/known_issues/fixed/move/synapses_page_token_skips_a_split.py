"""After a move, Synapse's pagination tokens give the history that lies there, and paging misses nothing.

1. While the servers are cut off from each other, Ann sends 40 messages on Synapse and Zed 12 on his server. The link heals.
2. Bob syncs, and gets the last ten events and a `prev_batch`. Paging back from that on Synapse gives all the other messages.
3. The server moves. Paging back from the same token must give them too.

With --control the servers are not cut off.
"""

from fed import CONTROL, in_room, join, main, must_arrive, say
from federated_move import moving
from forkcheck.common import escape
from promises.client import Device


async def texts_before(user: Device, room: str, token: str) -> set[str]:
    texts = set()
    while token:
        page = await user.must("GET", in_room(room, f"messages?dir=b&limit=20&from={escape(token)}"))
        texts |= {it["content"]["body"] for it in page["chunk"] if "body" in it["content"]}
        token = page.get("end")
    return texts


async def case() -> str | None:
    async with moving() as move:
        net, [far] = move.net, move.others
        ann, bob, zed = await net.user(move.name, "ann"), await net.user(move.name, "bob"), await net.user(far, "zed")
        room = await ann.create_room()
        await join(bob, room, move.name)
        await join(zed, room, move.name)
        await must_arrive(ann, room, await say(zed, room, "hello"))
        since = (await bob.sync())["next_batch"]
        if not CONTROL:
            net.cut(move.name, far)
        for number in range(40):
            last = await say(ann, room, f"ann {number}")
        if CONTROL:
            await must_arrive(zed, room, last)
        for number in range(12):
            last = await say(zed, room, f"zed {number}")
        net.heal()
        await must_arrive(bob, room, last)
        synced = await bob.must("GET", f"/sync?since={escape(since)}")
        token = synced["rooms"]["join"][room]["timeline"]["prev_batch"]
        before = await texts_before(bob, room, token)
        assert "ann 39" in before, before
        [bob] = await move.finish(bob)
        if missed := before - await texts_before(bob, room, token):
            return f"paging back from Synapse's token skips {len(missed)} of the {len(before)} messages that it gave there"


main(case)
