"""Accounts come along with their passwords, also those from before Synapse refused capitals in names.

1. Synapse has the account @Ann. Today's Synapse makes no such name, so the script renames a new one in its database.
2. She logs in there, and the server moves with no damage.
3. She must be able to log in as `Ann` and as `ann`, and a stranger must not be able to register `ann`, as on Synapse.

With --control her name stays `ann`.
"""

import sqlite3
from contextlib import closing

from move_kit import CONTROL, NAME, PASSWORD, Move, judge


def play(move: Move) -> str | None:
    move.start(["--open-registration"], enable_registration=True, enable_registration_without_verification=True)
    move.do(move.register("ann"), "POST", "/logout")
    move.stop_synapse()
    name = "ann" if CONTROL else "Ann"
    user = f"@{name}:{NAME}"
    with closing(sqlite3.connect(move.folder / "synapse.db")) as database, database:
        database.execute("UPDATE users SET name = ?", [user])
        database.execute("UPDATE profiles SET user_id = ?, full_user_id = ?", [name, user])
    move.start_synapse()

    def outcomes() -> list[int]:
        stranger = {"username": "ann", "password": PASSWORD[::-1], "auth": {"type": "m.login.dummy"}}
        return [move.login(name)[0], move.login("ann")[0], move.ask(None, "POST", "/register", stranger)[0]]

    assert outcomes() == [200, 200, 400]
    move.finish()
    if (got := outcomes()) != [200, 200, 400]:
        return f"her logins as `Ann` and `ann` get {got[:2]}, and a stranger who registers `ann` gets {got[2]}"
    print("HOLDS")
    return None


judge(play)
