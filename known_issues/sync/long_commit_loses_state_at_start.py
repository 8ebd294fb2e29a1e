"""Classic `state` is that at the timeline's start, and a lazy sync has the timeline's senders.

A branch comes as one commit: Carl joins, writes 120 messages, and leaves. The
timeline holds its last ten events. With `--control` he writes 20 messages.
"""

from common import CONTROL, CannotTell, federated, run, section, sync
from forkcheck.common import member


async def case(session):
    async with federated(session) as stage:
        ann, carl = stage.ann, f"@carl:{stage.peer.name}"
        since = (await sync(ann))["next_batch"]
        tip = stage.peer.build([stage.tip], carl, member(carl), {"membership": "join", "displayname": "Carl"})
        for number in range(20 if CONTROL else 120):
            tip = stage.message(tip, str(number), carl)
        await stage.deliver(stage.peer.build([tip], carl, member(carl), {"membership": "leave"}))

        news = section(await sync(ann, since, {"state": {"lazy_load_members": True}}), stage.room)
        if [event["sender"] for event in news["timeline"]["events"]] != [carl] * 10:
            raise CannotTell("the branch was not fetched")
        at_start = [event["content"] for event in news["state"]["events"] if event["state_key"] == carl]
        is_right = at_start == [{"membership": "join", "displayname": "Carl"}]
        return None if is_right else f"the timeline has nine messages of Carl's, and `state` has {at_start} for him"


run(case)
