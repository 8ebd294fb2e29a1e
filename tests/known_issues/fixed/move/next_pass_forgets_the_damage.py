"""What cannot come is `Damaged` and gives exit 1 until it is mended or accepted, and once mended it comes.

1. On Synapse, Ann has account data of over 1 MiB, which Halyard refuses. A row of Bob's key backup is unreadable.
2. A pass reports both. The operator mends Bob's row, as the report asks, and leaves Ann's data.
3. The last pass must bring Bob's key, and must not end the move without --accept-damage while Ann's data is missing.

With --control the first pass is a dry run.
"""

import sqlite3
from contextlib import closing

from move_kit import CONTROL, HALYARD_PORT, Move, judge


def set_session_data(move: Move, text: str) -> None:
    with closing(sqlite3.connect(move.folder / "synapse.db")) as database, database:
        database.execute("UPDATE e2e_room_keys SET session_data = ? WHERE session_id = 'one'", [text])


def play(move: Move) -> str | None:
    move.start()
    ann, bob = map(move.register, ["ann", "bob"])
    data = f"/user/{ann['user_id']}/account_data"
    move.do(ann, "PUT", f"{data}/im.ponies.user_emotes", {"pack": "x" * (1 << 20)})
    move.do(ann, "PUT", f"{data}/m.direct", {})
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": False, "session_data": {"ciphertext": "x"}}
    move.do(bob, "POST", "/room_keys/version", {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}})
    keys = "/room_keys/keys/!room:move.test?version=1"
    move.do(bob, "PUT", keys, {"sessions": {"one": key, "two": key}})
    move.stop_synapse()
    set_session_data(move, '{"cipher')
    said = move.copy(*["--dry-run"] * CONTROL, code=1)
    assert "e2e_room_keys" in said, said
    set_session_data(move, '{"ciphertext": "x"}')
    has_ended = "The move has ended" in move.copy("--last", code=None)
    if not has_ended:
        move.copy("--last", "--accept-damage")
    move.port = HALYARD_PORT
    wrong = []
    if has_ended and move.ask(ann, "GET", f"{data}/im.ponies.user_emotes")[0] != 200:
        wrong.append("the move ended with no damage, but Ann's account data is missing")
    if "one" not in move.do(bob, "GET", keys)["sessions"]:
        wrong.append("Bob's mended room key never came")
    if not wrong:
        print("HOLDS")
    return "; ".join(wrong) or None


judge(play)
