"""PgBouncer in transaction mode, with one connection."""

import os
import shutil
import socket
import tempfile
from pathlib import Path
from typing import Any

from move_kit import Move
from rigs.launch import Port, Process


def start_pooler(move: Move, behind: dict[str, Any], settings: str = "") -> int:
    folder, port = Path(move.stack.enter_context(tempfile.TemporaryDirectory())), Port()
    port.reserved.close()
    (folder / "users").write_text('"synapse" ""\n')
    (folder / "pooler.ini").write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={behind['port']}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port.number}\n"
        f"unix_socket_dir =\nauth_type = trust\nauth_file = {folder}/users\npool_mode = transaction\ndefault_pool_size = 1\n" + settings
    )
    folder.chmod(0o755)
    program = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
    owner = ["--user=postgres"] * (os.geteuid() == 0)

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port.number)) == 0

    Process(move.stack, [program, *owner, folder / "pooler.ini"], move.folder / "pooler.log").wait_until(listens)
    return port.number
