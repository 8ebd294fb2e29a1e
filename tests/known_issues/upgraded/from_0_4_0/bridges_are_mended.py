"""What 0.4.0 stored wrongly for a bridge is mended by an upgrade. Needs LAST_RELEASE, that release's binary.

Under 0.4.0 a bridge names and lists a private room, an alias moves while it is removed, and a member stops it by long event types.
"""

import asyncio
import os

from bridge_kit import Bridge, listening, soon
from fed import in_room, join, main, say
from forkcheck.common import escape
from ops import sites


async def case() -> str | None:
    async with sites() as [site], listening(Bridge()) as bridge, listening(Bridge("stuck")) as stuck:
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        wrong = []

        async def run(program: str) -> None:
            await site.stop()
            site.program = program
            site.start()
            await site.in_order()

        def alias(name: str) -> str:
            return "/directory/room/" + escape(f"#relay_{name}:{site.name}")

        await site.launch("node-1")
        keys = {"receive_ephemeral": True, "org.matrix.msc3202": True}
        bot, ann = await bridge.add(site, site.session, keys, aliases="#relay_.*"), await site.user("ann")
        await bot.call("PUT", "/devices/BOT", {})
        private = await ann.create_room(preset="private_chat", name="secret name")
        published = await ann.create_room(preset="private_chat", room_alias_name="relay_p")
        first, second, shared = [await ann.create_room() for _ in range(3)]
        await bot.must("PUT", alias("x"), {"room_id": private})
        await bot.must("PUT", f"/directory/list/appservice/net/{escape(private)}", {"visibility": "public"})
        await bridge.must_get(await say(ann, private, "0.4.0 leaks"))
        await ann.must("PUT", alias("m"), {"room_id": first})
        await site.must("bridges", "remove", "relay")
        await asyncio.sleep(2)
        await ann.must("DELETE", alias("m"))
        await ann.must("PUT", alias("m"), {"room_id": second})
        await bridge.add(site, site.session, keys, aliases="#relay_.*")
        await join(await stuck.add(site, site.session), shared, site.name)
        stuck.is_down = True
        for at in range(0, 700, 20):
            await asyncio.gather(*(ann.call("PUT", in_room(shared, f"send/{escape(chr(1) * 255)}/{at + it}"), {}) for it in range(20)))
        stuck.is_down = False
        assert await soon(lambda: max(stuck.sizes, default=0) >= 1 << 20)

        async def check(when: str) -> None:
            hidden = [await say(ann, it, "secret") for it in [private, first][: 1 + (when == "finalized")]]
            await ann.must("PUT", f"/sendToDevice/m.x/{when}", {"messages": {bot.user: {"BOT": {"key": "mail-" + when}}}})
            await bridge.must_get(await say(ann, published, when))
            wrong.extend(f"{when}: leak {n}" for n, it in enumerate(hidden) if bridge.has(it))
            if "secret" in str(await ann.must("POST", "/publicRooms", {"include_all_networks": True})):
                wrong.append(f"{when}: listed")
            await asyncio.sleep(4)
            if f"mail-{when}" not in str(bridge.taken) or "mail-" in str(await bot.must("GET", "/sync?device_id=BOT")):
                wrong.append(f"{when}: the mail was not taken and deleted")

        await run(new)
        await check("upgraded")
        await ann.must("PUT", alias("n"), {"room_id": shared})
        await run(new)
        await site.must("finalize")
        await stuck.must_get(await say(ann, shared, "at last"), 40)
        await asyncio.sleep(3)
        await check("finalized")
        await bridge.must_get(await say(ann, second, "the alias's room"))
        ids = [it["event_id"] for it in stuck.listed("events") if it["type"][0] == chr(1)]
        return "; ".join(wrong + [f"{len(ids)} of 700 events"] * ((len(ids), len(set(ids))) != (700, 700)))


main(case)
