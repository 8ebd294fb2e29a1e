"""A bridge's own user keeps its rooms in a move, also if the last pass cannot read its registration file.

Synapse has no account for that user, which has joined Ann's room. A first pass runs. Synapse stops, the file is moved to
where `bridges add` will take it from, and the last pass runs. With --control the file is copied.
"""

import json
import shutil

from move_kit import CONTROL, NAME, Move, judge


def play(move: Move) -> str | None:
    file, new = move.folder / "irc.yaml", move.folder / "for-halyard.yaml"
    secrets = {"as_token": "ours", "hs_token": "theirs"}
    file.write_text(json.dumps({"id": "irc", "url": None, "sender_localpart": "ircbot", "namespaces": {}} | secrets))
    move.start(app_service_config_files=[str(file)])
    ann, bot = move.register("ann"), {"access_token": secrets["as_token"]}
    room = move.room(bot, preset="private_chat", invite=[f"@ann:{NAME}"])
    move.do(ann, "POST", f"/join/{room}")
    move.copy()
    move.stop_synapse()
    (shutil.copy if CONTROL else shutil.move)(file, new)
    move.finish()
    code, said = move.admin("bridges", "add", new)
    assert code == 0, said
    sent = move.ask(bot, "PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "hello"})
    members = list(move.do(ann, "GET", f"/rooms/{room}/joined_members")["joined"])
    return None if sent[0] == 200 else f"the bridge's message gets {sent}, and the room has {members}"


judge(play)
