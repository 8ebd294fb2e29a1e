"""The last pass refuses while Synapse runs, as it does on PostgreSQL, since no pass is taken after it.

Synapse runs on SQLite and is idle during `--last`. Afterwards it confirms a message and a logout. The operator stops it
and runs `--last` again. Both must then be at Halyard. With --control the pass beside Synapse is an ordinary one.
"""

import time

from move_kit import CONTROL, HALYARD_PORT, Move, judge


def play(move: Move) -> object:
    move.start()
    ann = move.register("ann")
    phone = move.login("ann")[1]
    room = move.room(ann)
    time.sleep(6)
    print(move.copy(*[] if CONTROL else ["--last"], code=None))
    move.say(ann, room, "confirmed")
    move.do(phone, "POST", "/logout")
    move.stop_synapse()
    print(move.copy("--last", code=None))
    move.port = HALYARD_PORT
    move.do(ann, "GET", "/account/whoami")
    got = move.texts(ann, room), move.ask(phone, "GET", "/account/whoami")[0]
    return got != (["confirmed"], 401) and f"the move ended while Synapse ran: messages {got[0]}, a logged-out token gets {got[1]}"


judge(play)
