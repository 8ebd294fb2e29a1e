"""A message that was redacted on Synapse is not readable after the move (docs/from-synapse.md, docs/erasure.md).

A first pass copies Ann's message. She redacts it, and Synapse purges old history, the redaction included. After the last
pass her text must stay gone, or the pass must fail. With --control nothing is purged.
"""

import time

from move_kit import CONTROL, HALYARD_PORT, Move, judge


def play(move: Move) -> object:
    move.start()
    ann, bob = move.register("ann", admin=True), move.register("bob")
    room = move.room(ann)
    move.do(bob, "POST", f"/join/{room}")
    secret = move.say(ann, room, "a pasted password")
    move.copy()
    move.do(ann, "PUT", f"/rooms/{room}/redact/{secret}/1")
    kept = move.say(ann, room, "later")
    move.say(ann, room, "latest")
    if not CONTROL:
        body = {"delete_local_events": True, "purge_up_to_event_id": kept}
        purge = move.do(ann, "POST", f"/_synapse/admin/v1/purge_history/{room}", body)["purge_id"]
        while move.do(ann, "GET", f"/_synapse/admin/v1/purge_history_status/{purge}")["status"] == "active":
            time.sleep(0.2)
    assert move.texts(bob, room) == ["later", "latest"]
    move.stop_synapse()
    said = move.copy("--last", code=None)
    print(said)
    if "The move has ended" not in said:
        assert room in said
        return None
    move.port = HALYARD_PORT
    seen = move.texts(bob, room)
    assert "latest" in seen
    return "a pasted password" in seen and f"a message that was redacted on Synapse is read again: {seen}"


judge(play)
