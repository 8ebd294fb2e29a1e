"""After a move from Synapse, nobody can register the name of a bridge's own user before `bridges add`.

Synapse keeps that user in the registration file, and need not have an account for it. Ann has invited it to a private room,
and it has not answered. The fault is that a stranger gets the name, and with it the invite. With `--control` it has joined.
"""

import json

from move_kit import CONTROL, NAME, PASSWORD, Move, judge


def play(move: Move) -> str | None:
    file = move.folder / "irc.yaml"
    secrets = {"as_token": "ours", "hs_token": "theirs"}
    file.write_text(json.dumps({"id": "irc", "url": None, "sender_localpart": "ircbot", "namespaces": {}} | secrets))
    move.start(["--open-registration"], app_service_config_files=[str(file)])
    ann, bot = move.register("ann"), {"access_token": secrets["as_token"]}
    room = move.room(ann, preset="private_chat", invite=[f"@ircbot:{NAME}"])
    if CONTROL:
        move.do(bot, "POST", f"/join/{room}")
    move.finish()
    status, stranger = move.ask(None, "POST", "/register", {"username": "ircbot", "password": PASSWORD, "auth": {"type": "m.login.dummy"}})
    if status == 200:
        return f"a stranger got the name, and joining Ann's room gets {move.ask(stranger, 'POST', f'/join/{room}')[0]}"
    assert stranger["errcode"] == "M_USER_IN_USE", stranger
    code, said = move.admin("bridges", "add", file)
    assert code == 0, said
    move.do(bot, "POST", f"/join/{room}")
    return None


judge(play)
