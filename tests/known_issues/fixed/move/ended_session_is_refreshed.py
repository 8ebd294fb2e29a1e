"""A session that has ended on Synapse stays ended after the move (docs/from-synapse.md).

Synapse has `session_lifetime`. Ann logs in with a refresh token, and the session runs out: Synapse refuses both tokens.
After the move Halyard must refuse them too. With --control the refresh token's own lifetime ends it.
"""

import time

from move_kit import CONTROL, Move, judge


def play(move: Move) -> object:
    move.start(refreshable_access_token_lifetime="2s", **{"refresh_token_lifetime" if CONTROL else "session_lifetime": "3s"})
    move.register("ann")
    session = move.login("ann", refresh_token=True)[1]
    body = {"refresh_token": session["refresh_token"]}
    time.sleep(4)
    assert move.ask(None, "POST", "/refresh", body)[0] in (401, 403)
    print(move.finish())
    status, answer = move.ask(None, "POST", "/refresh", body)
    assert status in (200, 401, 403), answer
    return status == 200 and f"a session that had run out is live again as {move.do(answer, 'GET', '/account/whoami')['user_id']}"


judge(play)
