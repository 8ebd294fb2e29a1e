"""The finalize names a registration token that the last release brought from a Synapse which refused it.

LAST_RELEASE names the last release. With `--control` the operator has revoked the token, and it must not be named.
"""

import os

from move_kit import CONTROL, Move, judge


def play(move: Move) -> object:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    move.start()
    move.do(move.register("ann", admin=True), "POST", "/_synapse/admin/v1/registration_tokens/new", {"token": "of-long-ago"})
    move.finish()
    if CONTROL:
        assert move.admin("accounts", "revoke-token", "of-long-ago")[0] == 0
    move.halyard.terminate()
    move.halyard.wait()
    os.environ["HALYARD"] = new
    move.start_halyard()
    assert move.admin("status", "--wait", "90")[0] == 0
    code, said = move.admin("finalize")
    assert code == 0, said
    return f"the finalize says {said!r}" * (("of-long-ago" in said) == CONTROL)


judge(play)
