"""A bridge that applies its state events in turn holds the server's current state.

Another server's change of topic first comes pruned, and then whole, which restores it.
Once the bridge has a later message, its last topic must be the room's.

--control: it comes whole at once.
"""

from dataclasses import replace

from ops import CONTROL, in_room, run, say, sites
from promises.client import eventually
from promises.peer import Peer, listening
from rigs.launch import next_address
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        name = next_address()
        site.peers[name] = f"http://{name}"
        await site.launch("node-1")
        bot, ann, bob = await bridge.add(site), await site.user("ann"), f"@bob:{name}"
        room = await ann.create_room(power_level_content_override={"users": {ann.user: 100, bob: 100}})
        await bot.must("POST", in_room(room, "join"), {})
        peer = Peer(site.session, name, site.urls[0], site.name, 11)
        async with listening(peer):
            content = {"topic": "The agenda"}
            topic = peer.build([await peer.join(room, bob)], bob, ("m.room.topic", ""), content)
            whole = peer.graph.events.pop(topic.id, None)
            if not CONTROL:
                await peer.transact([replace(topic, pdu=topic.pdu | {"content": {}})], [])
                await bridge.must_get(await say(ann, room, "between"))
            if whole:
                peer.graph.add(whole)
            await peer.transact([topic], [])

            async def is_whole() -> bool:
                return (await ann.call("GET", in_room(room, "state/m.room.topic/"))).body == content

            if not await eventually(is_whole, 20):
                raise RuntimeError("the room never has the topic")
            await bridge.must_get(await say(ann, room, "after"))
        held = [it["content"] for it in bridge.listed() if it["type"] == "m.room.topic"]
        return [f"the room's topic is {content}, and the bridge was sent {held}"] * (held[-1:] != [content])


run(main)
