"""A room on a healthy partition, whose alias is on one that has a single copy up."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from forkcheck.common import escape
from ops import CONTROL
from outage import Stage, staged
from promises.client import Device


@asynccontextmanager
async def stranded_alias() -> AsyncIterator[tuple[Stage, Device, str, str]]:
    """Gives an admin, the room and the path that resolves the alias. With --control no store is killed."""
    async with staged() as stage:
        ann = await stage.user()
        assert (await stage.cluster.admin("accounts", "make-admin", ann.user))[0] == 0
        room = await stage.room(ann)
        path = f"/directory/room/{escape(stage.name('#a{}:tern.test', doomed=True))}"
        await ann.must("PUT", path, {"room_id": room})
        if not CONTROL:
            await stage.strike()
        yield stage, ann, room, path
