"""A room that a user forgot on Synapse stays forgotten after the move: they no longer read its history.

Bob leaves and forgets a room whose history only members read, and is then banned. Synapse shows him no message. After the
move Halyard must show none. With --control he is not banned.
"""

from move_kit import CONTROL, Move, judge


def play(move: Move) -> object:
    move.start()
    ann, bob = map(move.register, ["ann", "bob"])
    room = move.room(ann)
    move.do(bob, "POST", f"/join/{room}")
    move.say(ann, room, "old")
    move.do(bob, "POST", f"/rooms/{room}/leave")
    move.do(bob, "POST", f"/rooms/{room}/forget")
    if not CONTROL:
        move.do(ann, "POST", f"/rooms/{room}/ban", {"user_id": bob["user_id"]})
    assert move.texts(bob, room) == [], "Synapse shows it"
    move.finish()
    assert move.texts(ann, room) == ["old"]
    seen = move.texts(bob, room)
    return seen and f"a user reads the history of a room that he had forgotten: {seen}"


judge(play)
