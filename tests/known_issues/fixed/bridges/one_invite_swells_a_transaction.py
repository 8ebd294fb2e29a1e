"""A bridge gets every event, in transactions of under 1 MiB, whatever an invite from another server brings.

A server that shares no room with us invites the bridge's user. It describes its room by a name, and by 19 events of 64,000 bytes.
The bridge must get the invite with that name, and a message that is written next.
With `--control` those events are short.
"""

from forkcheck.common import escape, member
from ops import CONTROL, in_room, run, say, sites
from promises.peer import Peer, listening
from rigs.launch import next_address
from warden_kit import Bridge, soon


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        name = next_address()
        site.peers[name] = f"http://{name}"
        await site.launch("node-1")
        bot, ann = await bridge.add(site, {}), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, room, "before"))
        peer, there, eve = Peer(site.session, name, site.urls[0], site.name, 11), f"!there:{name}", f"@eve:{name}"
        contents = {f"a.{n}": {"a": "x" * (10 if CONTROL else 64_000)} for n in range(19)} | {"m.room.name": {"name": "There"}}
        shown = [{"type": kind, "state_key": "", "sender": eve, "content": it} for kind, it in contents.items()]
        async with listening(peer):
            invite = peer.build([peer.host(there, eve, {"users": {eve: 100}}, [])], eve, member(bot.user), {"membership": "invite"})
            body = {"room_version": "11", "event": invite.pdu, "invite_room_state": shown}
            await peer._request("PUT", f"v2/invite/{escape(there)}/{escape(invite.id)}", body)
            last = await say(ann, room, "after")
            await soon(lambda: bridge.has(last) or any(size >= 1 << 20 for _, size in bridge.calls), 40)
        if large := [size for _, size in bridge.calls if size >= 1 << 20]:
            return [f"a transaction of {max(large)} bytes was sent"]
        await bridge.must_get(last)
        (got,) = (it for it in bridge.listed("events") if it["event_id"] == invite.id)
        return ["the invite has lost its room's name"] * (shown[-1] not in got["unsigned"]["invite_room_state"])


run(main)
