"""Each pass "takes back what Synapse has removed" (from-synapse.md), and `import-synapse` goes on after a restore (runbook.md).

1. The empty Halyard, which has an archive, is backed up. A first pass copies Ann and her phone.
2. The operator restores the backup, to begin again. The phone is logged out on Synapse.
3. The last pass must end the move, and the phone must be out.

With --known the backup already has Ann, and a last pass that fails has brought a registration token, which Synapse then deletes.
With --control the restore is given --exactly.
"""

# Also: --known

import sys
import time
from typing import Any

from move_kit import CONTROL, HALYARD_PORT, Move, judge

IS_KNOWN, TOKENS = "--known" in sys.argv, "/_synapse/admin/v1/registration_tokens"


def play(move: Move) -> object:
    def operate(*words: Any) -> None:
        code, said = move.admin(*words)
        assert code == 0, said

    def stop() -> None:
        move.halyard.terminate()
        move.halyard.wait()

    move.start(enable_registration=True, registration_requires_token=True)
    stop()
    (move.folder / "archive").mkdir()
    plan = move.data / "plan.toml"
    plan.write_text(plan.read_text() + f'\n[archive]\nfolder = "{move.folder}/archive"\n')
    move.start_halyard()
    operate("status", "--wait", "90")
    ann = move.register("ann", admin=True)
    if IS_KNOWN:
        move.copy()
    operate("backup", move.folder / "backup")
    phone = move.login("ann")[1]
    move.do(ann, "POST", f"{TOKENS}/new", {"token": "leaked"})
    move.copy()
    if IS_KNOWN:
        move.do(ann, "POST", "/_matrix/media/v3/upload", b"a file")
        [file] = [it for it in (move.folder / "media/local_content").rglob("*") if it.is_file()]
        file.unlink()
        move.stop_synapse()
        move.copy("--last", code=1)
        file.write_bytes(b"a file")
        move.start_synapse()
    time.sleep(7)
    stop()
    (move.data / "data").rename(move.folder / "old")
    operate("restore", move.folder / "backup", "--take-over", *["--exactly"] * CONTROL)
    move.start_halyard()
    operate("status", "--wait", "90")
    move.do(phone, "POST", "/logout")
    move.do(ann, "DELETE", f"{TOKENS}/leaked")
    move.stop_synapse()
    has_ended = any("The move has ended" in move.copy("--last", code=None) for _ in range(2))
    if not has_ended:
        print(move.copy("--last", "--accept-damage", code=None))
    move.port = HALYARD_PORT
    is_in = move.ask(phone, "GET", "/account/whoami")[0] == 200
    wrong = {
        "the move ends only with --accept-damage": not has_ended,
        "the phone is logged in": is_in,
        "the deleted token is listed": "leaked" in move.admin("accounts", "registration-tokens")[1],
    }
    return "; ".join(what for what, holds in wrong.items() if holds)


judge(play)
