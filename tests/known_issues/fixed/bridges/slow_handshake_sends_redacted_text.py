"""A request that waits for its connection heeds a redaction that comes meanwhile.

A server, a push gateway and a bridge are each behind TLS. Ann sends a message, and the handshakes of its three requests are held up.
She redacts it, or with `--deny` the operator denies the server. When the requests' checks have expired, the handshakes go on.
None of the three may get the text, or with `--deny` the server may not. The control takes nothing back, and all three must get it.

With `--sticky` every handshake is slow, and nothing is taken back. All three must get a sticky event, although its rendering
changes with the clock.
"""
# Also: --deny
# Also: --sticky

import asyncio
import os
import sys
import time
from contextlib import AsyncExitStack

from bridge_kit import Bridge, Gateway, listening, soon
from forkcheck.common import escape
from ops import CONTROL, in_room, patiently, run, say, sites
from promises import peer
from rigs.launch import next_address
from rigs.links import Link
from rigs.synapse import Authority

DENY = "--deny" in sys.argv
HANDSHAKE, TEXT = b"\x16\x03", "my password is hunter2"


async def pass_slowly(front: Link) -> None:
    """Lets a handshake through 1.2 s after it came, if one comes."""
    since = time.monotonic()
    if await soon(lambda: front.last_held > since, 2):
        await asyncio.sleep(1.2)
        front.holds = None
        await asyncio.sleep(0.05)
        front.holds = HANDSHAKE


async def main() -> list[str]:
    async with sites() as (site,), AsyncExitStack() as stack:
        site.add("node-1")
        site.folder.mkdir(parents=True, exist_ok=True)
        authority, fronts = Authority(site.folder), list[Link]()
        os.environ["SSL_CERT_FILE"] = str(authority.file)

        async def behind_tls(address: str) -> str:
            secured = await Link.to(int(address.split(":")[1]), authority.tls)
            fronts.append(await Link.to(int(secured.address.split(":")[1])))
            stack.push_async_callback(secured.close)
            stack.push_async_callback(fronts[-1].close)
            stack.callback(setattr, fronts[-1], "holds", None)
            return f"https://{fronts[-1].address}"

        server = peer.Peer(site.session, next_address(), site.urls[0], site.name, 11)
        await stack.enter_async_context(peer.listening(server))
        gateway, bridge = [await stack.enter_async_context(listening(it)) for it in (Gateway(), Bridge())]
        site.peers |= {server.name: await behind_tls(server.name), "push.test": await behind_tls(gateway.address)}
        await site.launch()
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        for user in bob, await bridge.add(site, site.session, {"url": await behind_tls(bridge.address)}):
            await patiently(user, "POST", in_room(room, "join"), {})
        await server.join(room, f"@cara:{server.name}")
        await gateway.serve(bob)

        def having(text: str) -> list[str]:
            taken = {"the server": server.pdus, "the gateway": gateway.taken, "the bridge": bridge.taken}
            return [name for name, it in taken.items() if text in str(it)]

        await say(ann, room, "before")
        assert await soon(lambda: len(having("before")) == 3, 60), having("before")
        for front in fronts:
            front.holds = HANDSHAKE
            front.set_cut(True)
            front.set_cut(False)
        began = time.monotonic()
        if "--sticky" in sys.argv:
            path = in_room(room, "send/m.room.message/1?org.matrix.msc4354.sticky_duration_ms=600000")
            await patiently(ann, "PUT", path, {"msgtype": "m.text", "body": TEXT})
            while len(having(TEXT)) < 3 and time.monotonic() < began + 60:
                await asyncio.gather(*(pass_slowly(it) for it in fronts))
            return [f"only {having(TEXT)} got it"] * (len(having(TEXT)) < 3)
        event = await say(ann, room, TEXT)
        assert await soon(lambda: all(it.last_held for it in fronts), 60)
        if DENY and not CONTROL:
            await site.must("servers", "deny", "127.0.0.1")
        elif not CONTROL:
            await patiently(ann, "PUT", in_room(room, f"redact/{escape(event)}/1"), {})
        # A check holds for a second longer than all those before it together.
        await asyncio.sleep(time.monotonic() - began + 1.5)
        for front in fronts:
            front.holds = None
        await say(ann, room, "afterwards")
        allowed = {"the gateway", "the bridge"} | (set() if DENY and not CONTROL else {"the server"})
        assert await soon(lambda: set(having("afterwards")) >= allowed, 60), having("afterwards")
        if CONTROL:
            return [f"only {having(TEXT)} got a text that nobody took back"] * (len(having(TEXT)) < 3)
        if DENY:
            return ["the server got the text after it was denied"] * await soon(lambda: "the server" in having(TEXT), 1)
        return [f"{it} got the text after it was redacted" for it in having(TEXT)]


run(main)
