"""A last pass is refused while Synapse may run, and so through a pooler (from-synapse.md).

This pooler uses each of its connections once, so none is older than the pass. With `--control` both connect to PostgreSQL itself.
"""

import signal
import time

from move_kit import CONTROL, Move, judge
from pooling import start_pooler
from rigs.synapse import start_postgres


def play(move: Move) -> object:
    database = start_postgres(move.stack)
    if not CONTROL:
        database["args"]["port"] = start_pooler(move, database["args"], "server_lifetime = 0\n")
    move.start(database=database)
    move.room(move.register("ann"))
    # A query of its own at that very moment could give it away.
    move.synapse.send_signal(signal.SIGSTOP)
    time.sleep(1)
    said = move.copy("--last", code=None)
    move.synapse.send_signal(signal.SIGCONT)
    print(said)
    return "a last pass beside the running Synapse has ended the move" * ("The move has ended" in said)


judge(play)
