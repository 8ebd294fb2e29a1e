"""An import through PgBouncer works, and leaves the connections that it shares with Synapse as they were.

The pool is in transaction mode and has one connection, so Synapse gets the very one that the import has used. That also hides
Synapse from a last pass, which must be refused. With `--control` both connect to PostgreSQL itself.
"""

from move_kit import CONTROL, Move, judge
from pooling import start_pooler
from rigs.synapse import start_postgres


def play(move: Move) -> object:
    database = start_postgres(move.stack)
    if not CONTROL:
        database["args"]["port"] = start_pooler(move, database["args"])
    move.start(database=database)
    ann = move.register("ann")
    room = move.room(ann)
    for flags in ["--dry-run"], []:
        code, said = move.admin("import-synapse", move.config, *flags)
        status = move.ask(ann, "PUT", f"/rooms/{room}/send/m.room.message/{len(flags)}", {"msgtype": "m.text", "body": "hello"})[0]
        if (code, status) != (0, 200):
            return f"Synapse answers a message with {status}, after an import that said {said!r}"
    said = move.copy("--last", code=None)
    return f"a last pass beside the running Synapse said {said!r}" * ("is in use by" not in said)


judge(play)
