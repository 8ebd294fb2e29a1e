"""One-time keys come along, and the last pass compares their number with Synapse's.

1. Ann's device has five one-time keys on Synapse, and a first pass copies them.
2. Halyard, which nobody uses yet, is stopped, its folder is moved by `cp -a`, and it is started again.
   With --restore it is restored from a backup instead.
3. The last pass ends the move and reports no damage. Ann must then have her five keys, which nobody has claimed.

With --control Halyard is only restarted.
"""

# Also: --restore

import shutil
import subprocess
import sys

from move_kit import CONTROL, Move, judge


def play(move: Move) -> str | None:
    move.start()
    ann = move.register("ann")
    user, device = ann["user_id"], ann["device_id"]
    identity = {"user_id": user, "device_id": device, "algorithms": [], "keys": {f"ed25519:{device}": "a"}, "signatures": {}}
    keys = {f"signed_curve25519:key{number}": {"key": f"value{number}", "signatures": {}} for number in range(5)}
    move.do(ann, "POST", "/keys/upload", {"device_keys": identity, "one_time_keys": keys})
    move.copy()
    assert move.admin("backup", move.folder / "backup")[0] == 0
    move.halyard.terminate()
    move.halyard.wait()
    if "--restore" in sys.argv and not CONTROL:
        shutil.rmtree(move.data / "data")
        assert move.admin("restore", move.folder / "backup")[0] == 0
    elif not CONTROL:
        subprocess.run(["cp", "-a", move.data.rename(move.folder / "old"), move.data], check=True)
    move.start_halyard()
    assert move.admin("status", "--wait", "30")[0] == 0
    move.finish()
    count = move.do(ann, "POST", "/keys/upload")["one_time_key_counts"].get("signed_curve25519", 0)
    claimed = move.do(ann, "POST", "/keys/claim", {"one_time_keys": {user: {device: "signed_curve25519"}}})["one_time_keys"]
    if count != 5 or not claimed:
        return f"the move ended with no damage, but Ann has {count} of Synapse's 5 keys, and a claim gets {claimed}"
    print("HOLDS")
    return None


judge(play)
