"""Rooms come with Synapse's verdicts, so a text that it had taken down is not served after the move.

1. Eve sends spam. Ann bans her with `redact_events` (MSC4293), and Synapse serves the spam redacted from then on.
   With --expiring the message instead destroys itself (MSC2228) after a first pass, and Synapse deletes its text.
2. The server moves. Bob must still not read the text.

With --control Ann redacts the message by an event.
"""

# Also: --expiring

import sys
import time

from move_kit import CONTROL, Move, judge


def play(move: Move) -> str | None:
    move.start(experimental_features={"msc4293_enabled": True}, enable_ephemeral_messages=True)
    ann, bob, eve = map(move.register, ["ann", "bob", "eve"])
    room = move.room(ann)
    for user in (bob, eve):
        move.do(user, "POST", f"/join/{room}")
    expires, end = "--expiring" in sys.argv and not CONTROL, time.time() + 6
    content = {"msgtype": "m.text", "body": "spam"} | ({"org.matrix.self_destruct_after": int(end * 1000)} if expires else {})
    spam = move.do(eve, "PUT", f"/rooms/{room}/send/m.room.message/1", content)["event_id"]
    move.say(ann, room, "stop that")
    if CONTROL:
        move.do(ann, "PUT", f"/rooms/{room}/redact/{spam}/2")
    elif expires:
        move.copy()
        assert time.time() < end, "the first pass was too slow"
        time.sleep(end + 1 - time.time())
    else:
        move.do(ann, "POST", f"/rooms/{room}/ban", {"user_id": eve["user_id"], "org.matrix.msc4293.redact_events": True})
    assert move.texts(bob, room) == ["stop that"], "Synapse does not hide it"
    move.finish()
    if (seen := move.texts(bob, room)) != ["stop that"]:
        return f"Synapse had taken the text down, and Bob now reads {seen}"
    print("HOLDS")
    return None


judge(play)
