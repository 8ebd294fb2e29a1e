"""An import through PgBouncer works, and leaves the connections that it shares with Synapse as they were.

The pool is in transaction mode and has one connection, so Synapse gets the very one that the import has used. That also hides
Synapse from a last pass, which must be refused. With `--control` both connect to PostgreSQL itself.
"""

import os
import shutil
import socket
import tempfile
from pathlib import Path
from typing import Any

from move_kit import CONTROL, Move, judge
from rigs.launch import Port, Process
from rigs.synapse import start_postgres


def start_pooler(move: Move, behind: dict[str, Any]) -> int:
    folder, port = Path(move.stack.enter_context(tempfile.TemporaryDirectory())), Port()
    port.reserved.close()
    (folder / "users").write_text('"synapse" ""\n')
    (folder / "pooler.ini").write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={behind['port']}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port.number}\n"
        f"unix_socket_dir =\nauth_type = trust\nauth_file = {folder}/users\npool_mode = transaction\ndefault_pool_size = 1\n"
    )
    folder.chmod(0o755)
    program = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
    owner = ["--user=postgres"] * (os.geteuid() == 0)

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port.number)) == 0

    Process(move.stack, [program, *owner, folder / "pooler.ini"], move.folder / "pooler.log").wait_until(listens)
    return port.number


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
