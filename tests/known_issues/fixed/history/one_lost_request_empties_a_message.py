"""A message that a third server passes on without its content is synced whole, although one request to its author is lost.

Cat's transactions do not reach a.test. Eve answers her, and her server gives that parent emptied. With `--control` no request is lost.
"""

import json

from aiohttp import web
from fed import CONTROL, Call, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, eve, cat = [await net.user(*it) for it in [("a.test", "ann"), ("b.test", "eve"), ("c.test", "cat")]]
        room = await eve.create_room()
        await join(cat, room, "b.test")
        await join(ann, room, "b.test")
        await must_arrive(cat, room, await say(eve, room, "welcome"))
        carry, losses = net.carry, [] if CONTROL else [502]

        async def lose(call: Call) -> int | None:
            if call.is_a("a.test", "c.test", "event/") and losses:
                return losses.pop()
            return 502 if call.is_a("c.test", "a.test", "send/") else None

        async def empty(call: Call, request: web.Request) -> web.Response:
            response = await carry(call, request)
            if not call.is_a("a.test", "b.test", "get_missing_events"):
                return response
            events = json.loads(call.answer)["events"]
            return web.json_response({"events": [it | {"content": {}} if "body" in it["content"] else it for it in events]})

        net.before.append(lose)
        net.carry = empty
        await must_arrive(eve, room, question := await say(cat, room, "anyone there?"))
        await must_arrive(ann, room, await say(eve, room, "yes"))
        assert not losses, "the author was never asked"
        timeline = (await ann.sync())["rooms"]["join"][room]["timeline"]["events"]
        [content] = [it["content"] for it in timeline if it["event_id"] == question]
        return None if content else "Ann syncs the message without its content"


main(case)
