"""Starts nginx and HAProxy on loopback, with the files that we ship."""

import re
import shutil
import socket
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from rigs.launch import Process, next_address

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"


def listens(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def start_haproxy(
    cleanup: ExitStack,
    folder: Path,
    address: str,
    nodes: Mapping[str, str],
    program: str,
    more: str,
) -> None:
    """`nodes` maps the sync nodes' names to their addresses, and `more` continues the backend."""
    text = re.sub(r"(?m)^ +server sync-.*\n", "", (DEPLOY / "haproxy.cfg").read_text())
    text += "".join(f"    server {name} {node}\n" for name, node in nodes.items())
    (config := folder / "haproxy.cfg").write_text(text + more)
    shutil.copy(DEPLOY / "haproxy-shards.lua", folder)
    command = [program, "-n", "8000", "-f", config]
    process = Process(cleanup, command, folder / "haproxy.log", HALYARD_LISTEN=address)
    process.wait_until(partial(listens, address))


def start_nginx(
    cleanup: ExitStack, folder: Path, address: str, upstream: str, name: str = "example.org"
) -> None:
    """Without TLS."""
    text = (DEPLOY / "nginx.conf").read_text()
    text = re.sub(r"(?m)^ *ssl_.*", "", text).replace("443 ssl", address)
    text = text.replace("127.0.0.1:8008", upstream)
    text = text.replace("/var/log/nginx", str(folder)).replace("example.org", name)
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    folders = "".join(f"{kind}_temp_path {folder};" for kind in kinds)
    (config := folder / "nginx.conf").write_text(
        f"user root; daemon off; master_process off; pid {folder}/pid;"
        f"events {{ worker_connections 8000; }} http {{ access_log off; {folders}\n{text} }}"
    )
    process = Process(cleanup, ["nginx", "-e", "stderr", "-c", config], folder / "nginx.log")
    process.wait_until(partial(listens, address))


def start_chain(
    cleanup: ExitStack,
    folder: Path,
    programs: Sequence[str],
    address: str,
    nodes: Mapping[str, str],
    more_for_haproxy: str = "",
) -> None:
    """The first of `programs` listens on `address`. By itself, nginx serves only the first node."""
    upstream = next(iter(nodes.values()))
    for program in reversed(programs):
        own = address if program == programs[0] else next_address()
        if program == "nginx":
            start_nginx(cleanup, folder, own, upstream)
        else:
            start_haproxy(cleanup, folder, own, nodes, program, more_for_haproxy)
        upstream = own
