"""A partition that is down holds up only those who need its rooms or accounts.

Three of six stores are killed. Another server must still get an event of a healthy partition by its id alone.
With `--control` no store is killed.
"""

from cases import CONTROL, run
from forkcheck.common import Refused
from outage import Neighbour, say, staged
from promises.peer import listening
from rigs.launch import next_address


async def case() -> str | None:
    name = next_address()
    async with staged(log=1, sync=1, peers={name: f"http://{name}"}) as stage:
        url, ann = stage.cluster.urls[0], await stage.user()
        async with listening(peer := Neighbour(stage.session, name, url, "tern.test", 11)):
            await peer.join(room := await stage.room(ann), stage.name("@f{}:" + name))
            await peer.fetch(event := await say(ann, room))
            if not CONTROL:
                await stage.strike(3)
            try:
                await peer.fetch(event)
            except Refused as error:
                return f"the event is refused: {error!r}"
    return None


run(case)
