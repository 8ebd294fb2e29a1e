"""After the guide's way back to Synapse, no session that Halyard ended works, and no one-time key is given out again.

1. Ann has a one-time key on Synapse. The server moves. Bob claims the key, and logs out.
2. The operator follows "The way back", with any SQL that it has.

With --control Bob does both on Synapse, before the move.
"""

import re
import sqlite3
from contextlib import closing
from pathlib import Path

from move_kit import CONTROL, SYNAPSE_PORT, Move, judge


def play(move: Move) -> str | None:
    move.start()
    ann, bob = move.register("ann"), move.register("bob")
    move.do(ann, "POST", "/keys/upload", {"one_time_keys": {"curve25519:a": "only once"}})
    claim = {"one_time_keys": {ann["user_id"]: {ann["device_id"]: "curve25519"}}}
    if not CONTROL:
        move.finish()
    assert "only once" in str(move.do(bob, "POST", "/keys/claim", claim))
    move.do(bob, "POST", "/logout")
    if CONTROL:
        move.finish()

    guide = (Path(__file__).parents[4] / "docs/from-synapse.md").read_text().split("## The way back")[1].split("\n## ")[0]
    with closing(sqlite3.connect(move.folder / "synapse.db")) as database:
        database.executescript("".join(re.findall(r"```sql(.*?)```", guide, re.DOTALL)))
    move.start_synapse()
    move.port = SYNAPSE_PORT
    if move.ask(bob, "GET", "/account/whoami")[0] == 200:
        return "Bob's session is back"
    status, answer = move.ask(ann, "GET", "/account/whoami")
    if status != 200 and not answer["soft_logout"]:
        return "Ann's client is told to delete its keys"
    return "the key is given out again" if "only once" in str(move.do(move.login("bob")[1], "POST", "/keys/claim", claim)) else None


judge(play)
