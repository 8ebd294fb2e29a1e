"""A hole that is filled just as a page gives up on it is in that page, or makes sync `limited` (docs/history.md).

The history before Ann's join has 22 holes, and a request for history names 20. The room's server takes over 5 s to refuse those, so her
page ends before the last two. Just then the server gives the newest hole to a request of hers at another worker. Her first worker is 80 ms
from the store, which widens the moment from about a millisecond. With `--control` the hole is given 2 s later.
"""

import asyncio
from typing import Any

import aiohttp
from aiohttp import web
from fed import CONTROL, history, in_room, join, main
from forkcheck import listener
from promises.client import Device, open_session
from promises.peer import Peer, listening
from rig import proxied
from rigs.launch import next_address


async def case() -> str | None:
    name, withheld, asked, refused = next_address(), set[str](), asyncio.Event(), asyncio.Event()

    async def backfill(handlers: Any, request: web.Request) -> web.Response:
        if (wanted := request.query.getall("v")) == [hidden.id]:
            await refused.wait()
            await asyncio.sleep(2 if CONTROL else 0.06)
            withheld.discard(hidden.id)
        elif len(wanted) == 20 and not asked.is_set():
            asked.set()
            await asyncio.sleep(5.5)
            refused.set()
        given = [it for it in wanted if it not in withheld]
        events = [*(peer.graph.events[it] for it in given), *peer.graph.ancestors(given, "prev_events", stop={*given, *withheld})]
        return handlers._transaction(events) if events else web.json_response({"errcode": "M_NOT_FOUND"}, status=404)

    async def event(handlers: Any, request: web.Request) -> web.Response:
        found = handlers._find(request.match_info["event"])
        return web.json_response({"errcode": "M_NOT_FOUND"}, status=404) if found.id in withheld else handlers._transaction([found])

    listener._Handlers.backfill, listener._Handlers.event = backfill, event
    up = proxied(log=1, store=1, sync=2, peers={name: f"http://{name}"})
    async with aiohttp.ClientSession() as slow, open_session() as session, up as (cluster, links):
        await cluster.listening()
        async with listening(peer := Peer(slow, name, cluster.urls[0], cluster.name, 11)):
            ann, room, mod = await Device.register(session, cluster.urls[0], "ann"), f"!holes:{name}", f"@mod:{name}"
            tip = peer.host(room, mod, {"users": {mod: 100}}, [])
            for n in range(22):
                withheld.add((hidden := peer.build([tip], mod, None, {"body": f"hidden {n}"})).id)
                tip = peer.hosted[room] = peer.build([tip, hidden], mod, None, {"body": f"shown {n}"})
            await join(ann, room, name)
            since = (await ann.sync())["next_batch"]
            links.set(cluster.with_role("sync")[:1], cluster.with_role("store"), 80)
            paging = asyncio.create_task(history(ann, room))
            await asyncio.wait_for(asked.wait(), 30)
            await ann.at(cluster.urls[1]).must("GET", in_room(room, "messages?dir=b&limit=3"))
            seen = [it["event_id"] for it in await paging]
            links.heal()
            assert hidden.id in [it["event_id"] for it in await history(ann, room)]
            is_told = (await ann.sync(since)).get("rooms", {}).get("join", {}).get(room, {}).get("timeline", {}).get("limited")
            return None if hidden.id in seen or is_told else "a message is listed where Ann has paged past, and her sync is not `limited`"


main(case)
