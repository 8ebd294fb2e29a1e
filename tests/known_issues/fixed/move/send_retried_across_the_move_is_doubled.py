"""A send that a device repeats with its transaction id makes one event, and clients stay logged in through a move.

Synapse stores Ann's message just before it stops. Her client, which lost the answer, repeats the request once Halyard
answers. The room must hold the message once. With --control both requests go to Halyard.
"""

from move_kit import CONTROL, Move, judge


def play(move: Move) -> object:
    move.start()
    ann = move.register("ann")
    room = move.room(ann)
    send = lambda: move.do(ann, "PUT", f"/rooms/{room}/send/m.room.message/1", {"msgtype": "m.text", "body": "pay"})
    move.copy()
    if not CONTROL:
        send()
    move.finish()
    send()
    send()
    seen = move.texts(ann, room)
    return seen != ["pay"] and f"one transaction id gave {seen}"


judge(play)
