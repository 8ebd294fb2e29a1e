"""Each pass "takes back what Synapse has removed" (from-synapse.md), and `import-synapse` goes on after a restore (runbook.md).

1. The empty Halyard, which has an archive, is backed up. A first pass copies Ann and her phone.
2. The operator restores the backup, to begin again. The phone is logged out on Synapse.
3. The last pass must end the move, and the phone must be out.

With --control the restore is given --exactly.
"""

import time
from typing import Any

from move_kit import CONTROL, HALYARD_PORT, Move, judge


def play(move: Move) -> object:
    def operate(*words: Any) -> None:
        code, said = move.admin(*words)
        assert code == 0, said

    def stop() -> None:
        move.halyard.terminate()
        move.halyard.wait()

    move.start()
    stop()
    (move.folder / "archive").mkdir()
    plan = move.data / "plan.toml"
    plan.write_text(plan.read_text() + f'\n[archive]\nfolder = "{move.folder}/archive"\n')
    move.start_halyard()
    operate("status", "--wait", "90")
    operate("backup", move.folder / "backup")
    move.register("ann")
    phone = move.login("ann")[1]
    move.copy()
    time.sleep(7)
    stop()
    (move.data / "data").rename(move.folder / "old")
    operate("restore", move.folder / "backup", "--take-over", *["--exactly"] * CONTROL)
    move.start_halyard()
    operate("status", "--wait", "90")
    move.do(phone, "POST", "/logout")
    move.stop_synapse()
    has_ended = any("The move has ended" in move.copy("--last", code=None) for _ in range(2))
    if not has_ended:
        print(move.copy("--last", "--accept-damage", code=None))
    move.port = HALYARD_PORT
    is_in = move.ask(phone, "GET", "/account/whoami")[0] == 200
    return "; ".join(["the move ends only with --accept-damage"] * (not has_ended) + ["the phone is logged in"] * is_in)


judge(play)
