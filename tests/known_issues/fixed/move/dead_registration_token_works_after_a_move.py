"""A registration token that Synapse refuses, since it has closed registration, admits nobody after a move.

With `--control` Synapse takes the token, and so must Halyard.
"""

# Also: --control

from move_kit import CONTROL, Move, judge


def play(move: Move) -> object:
    move.start(enable_registration=CONTROL, registration_requires_token=True)
    move.do(move.register("ann", admin=True), "POST", "/_synapse/admin/v1/registration_tokens/new", {"token": "of-long-ago"})
    before = move.admits("friend", "of-long-ago")
    assert before == CONTROL
    report = move.finish()
    if move.admits("stranger", "of-long-ago") != before:
        return "the token works on only one of the two servers"
    return "the report does not count it as left behind" * (("Synapse no longer takes" in report) == CONTROL)


judge(play)
