"""After a move, an erased user's events are readable only to those who were joined at them (docs/from-synapse.md).

Eve speaks, and Bob joins later. A first pass copies the room. Eve erases her account on Synapse, which then hides her
text from Bob. After the last pass Halyard must hide it too. With --control she erases it before the first pass.
"""

import time

from move_kit import CONTROL, PASSWORD, Move, judge


def play(move: Move) -> object:
    move.start()
    ann, eve, bob = map(move.register, ["ann", "eve", "bob"])
    room = move.room(ann)
    move.do(eve, "POST", f"/join/{room}")
    move.say(eve, room, "my home address")
    move.do(bob, "POST", f"/join/{room}")
    move.say(ann, room, "welcome")
    if not CONTROL:
        move.copy()
    auth = {"type": "m.login.password", "user": "eve", "password": PASSWORD}
    move.do(eve, "POST", "/account/deactivate", {"erase": True, "auth": auth})
    time.sleep(1)
    move.copy()
    assert move.texts(bob, room) == ["welcome"], "Synapse does not hide it"
    print(move.finish())
    seen = move.texts(bob, room)
    assert "welcome" in seen
    return "my home address" in seen and f"Synapse hid the erased user's text from a later joiner, who now reads {seen}"


judge(play)
