"""The walk of a space on another server lists all its rooms.

Bob's server has a space of 80 public rooms. Ann, on another, joins the space and pages through `/hierarchy` until
there is no `next_batch`. She must have seen all 80. With `--control` the space has 40.
docs/finding.md admits a limit of 64 rooms that other servers are asked about.
"""

from common import CONTROL, healthy, run
from forkcheck.common import escape
from promises.client import Device, request
from promises.cluster import next_address, running


async def case(session):
    near, far = next_address(), next_address()
    async with (
        running(single=True, name="near.test", first_listen=near, peers={"far.test": f"http://{far}"}) as ours,
        running(single=True, name="far.test", first_listen=far, peers={"near.test": f"http://{near}"}) as theirs,
    ):
        ann = await Device.register(session, await healthy(session, ours), "ann")
        bob = await Device.register(session, await healthy(session, theirs), "bob")
        space = await bob.create_room(creation_content={"type": "m.space"})
        rooms = {await bob.create_room() for _ in range(40 if CONTROL else 80)}
        for room in rooms:
            await bob.must("PUT", f"/rooms/{escape(space)}/state/m.space.child/{escape(room)}", {"via": ["far.test"]})
        await ann.must("POST", f"/join/{escape(space)}?via=far.test", {})

        url, seen, more = f"{ann.url}/_matrix/client/v1/rooms/{escape(space)}/hierarchy?limit=20", set(), ""
        while more is not None:
            page = (await request(session, "GET", url + (more and f"&from={escape(more)}"), ann.token)).body
            seen, more = seen | {entry["room_id"] for entry in page["rooms"]}, page.get("next_batch")
        return f"the walk ended after {len(seen & rooms)} of {len(rooms)} rooms" if rooms - seen else None


run(case)
