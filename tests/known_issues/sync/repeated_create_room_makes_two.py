"""A request that is repeated after a lost answer has no second effect.

Ann sends `createRoom` twice, as a client does that got no answer. With `--control` it names an alias.
"""

from common import CONTROL, run, serving
from promises.client import Device


async def case(session) -> str | None:
    async with serving() as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        body = {"name": "Plans"} | ({"room_alias_name": "plans"} if CONTROL else {})
        await ann.must("POST", "/createRoom", body)
        await ann.call("POST", "/createRoom", body)
        rooms = (await ann.must("GET", "/joined_rooms"))["joined_rooms"]
        return f"she is in {len(rooms)} rooms" if len(rooms) > 1 else None


run(case)
