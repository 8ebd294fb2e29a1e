"""Times people, profiles, dates and the admin's calls on rooms, in the scene of `search.py`.

`--data` may name a folder that `search.py` has filled. Each figure is a median.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from urllib.request import Request, urlopen

from rigs.launch import Port, binary, start_whole
from search import Client, fill, found_scene, register

ROUNDS = 20
NAME = "bench.test"


def calls_of(url: str, away: str, scene: dict, admin: Callable[..., None]) -> dict[str, Callable]:
    def call(
        method: str, path: str, body: dict | None = None, token: str = "", at: str = url
    ) -> dict:
        headers = {"Authorization": f"Bearer {token or scene['owner']}"}
        data = None if body is None else json.dumps(body).encode()
        with urlopen(Request(at + path, data, headers, method=method)) as response:
            return json.load(response)

    v1, v3, rooms = "/_matrix/client/v1", "/_matrix/client/v3", scene["rooms"]
    whoami = lambda token: call("GET", f"{v3}/account/whoami", token=token)["user_id"]
    owner, author, member = map(whoami, [scene["owner"], scene["authors"][0], scene["member"]])
    admin("accounts", "make-admin", owner)
    for room in rooms:
        call("PUT", f"{v3}/directory/list/room/{room}", {"visibility": "public"})
    date = lambda way: call("GET", f"{v3}/rooms/{rooms[0]}/messages?dir={way}")["chunk"][0]
    middle = sum(date(way)["origin_server_ts"] for way in "fb") // 2
    far, zone, nth = register(away), f"{v3}/profile/{owner}/m.tz", itertools.count()
    accounts = (f"@ann.lee{it}:{NAME}" for it in nth)

    def newcomer() -> None:
        token = register(url)
        while not call("GET", f"{v3}/joined_rooms", token=token)["joined_rooms"]:
            time.sleep(0.002)

    on_room = lambda path, user: call("POST", f"/_synapse/admin/v1/{path}", {"user_id": user})
    term = {"search_term": "lee7, ann"}
    return {
        "Finding a person among everyone": lambda: call(
            "POST", f"{v3}/user_directory/search", term
        ),
        "Registering, until in a default room": newcomer,
        "Setting a profile field": lambda: call("PUT", zone, {"m.tz": f"Etc/GMT+{next(nth) % 9}"}),
        "Reading it": lambda: call("GET", zone),
        "Jumping to a date in the busiest room": lambda: call(
            "GET", f"{v1}/rooms/{rooms[0]}/timestamp_to_event?dir=f&ts={middle}"
        ),
        "1,000 mutual rooms": lambda: call("GET", f"{v1}/mutual_rooms?user_id={author}"),
        "Our directory, from another server": lambda: call(
            "GET", f"{v3}/publicRooms?server={NAME}", token=far, at=away
        ),
        "A forced join": lambda: on_room(f"join/{rooms[0]}", next(accounts)),
        "Taking a room over": lambda: on_room(f"rooms/{rooms[next(nth)]}/make_room_admin", member),
        "`admin servers health`": lambda: admin("servers", "health"),
        "`admin disk`": lambda: admin("disk"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("messages", type=int)
    parser.add_argument("accounts", type=int, help="at least 100")
    parser.add_argument("--data", type=Path)
    options = parser.parse_args()
    with ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        folder, port, away, program = options.data or scratch, Port(), Port(), Path(binary())
        keys = {"CLIENTS__LIST_EVERYONE": "true", "FEDERATION__SHARE_DIRECTORY": "true"}
        keys["CLIENTS__DEFAULT_ROOMS"] = f"#hall:{NAME}"
        where = {"name": NAME, "port": port, "data": folder / "data"}
        where |= {f"HALYARD__{key}": value for key, value in keys.items()}
        start_whole(cleanup, program, "serve", **where, peers={"away.test": away.url})
        where = {"name": "away.test", "port": away, "data": scratch / "away"}
        start_whole(cleanup, program, "serve", **where, peers={NAME: port.url})

        def admin(*words: str, stdin: str = "") -> None:
            command = [program, "admin", "--dir", folder / "data", *words]
            subprocess.run(command, input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)

        kept = folder / "scene.json"
        scene = json.loads(kept.read_text()) if kept.exists() else found_scene(port.url)
        fill(port.url, scene, options.messages, None)
        hall = {"room_id": scene["rooms"][0]}
        Client(port.url, scene["owner"]).call("PUT", f"/directory/room/%23hall:{NAME}", hall)
        people = ({"user": f"ann.lee{it}"} for it in range(options.accounts))
        admin("accounts", "import", "-", stdin="\n".join(map(json.dumps, people)))
        for name, call in calls_of(port.url, away.url, scene, admin).items():
            times = []
            for _ in range(ROUNDS):
                began = time.monotonic()
                call()
                times.append(1000 * (time.monotonic() - began))
            print(f"| {name} | {median(times):.1f} | slowest {max(times):.0f} |", flush=True)


if __name__ == "__main__":
    main()
