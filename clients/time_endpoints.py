"""Times every client endpoint on a small and a large account and room, and prints a table.

It runs target/release/halyard, with one log, one store and one sync node. An endpoint is marked if
its time grew more than three times as much as its response did, and by more than 10 ms.
"""

import argparse
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from servers import Halyard
from tour import Tour


def build(server, rooms, members):
    """An account in that many encrypted rooms, and the one of them that has that many members."""
    owner = server.register("owner")
    room = owner.create_room(encrypted=True)

    def add_member(_):
        account = server.call("POST", "/register", {"auth": {"type": "m.login.dummy"}})
        server.call("POST", f"/join/{room}", {}, account["access_token"])

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda _: owner.create_room(encrypted=True), range(rooms - 1)))
        list(pool.map(add_member, range(members - 1)))
    print(f"built {rooms} rooms, one with {members} members", file=sys.stderr)
    return owner, room


def compare(scenes, rounds):
    """Yields each call's name, with its median time and size in each scene, taken in turns."""
    taken = defaultdict(lambda: [[] for _ in scenes])
    for _ in range(rounds):
        for place, scene in enumerate(scenes):
            for call in Tour(*scene).take():
                taken[f"`{call.endpoint}` {call.variant}".strip()][place].append(
                    (call.ms, len(call.response))
                )
    for name, by_scene in taken.items():
        yield name, [tuple(map(median, zip(*calls, strict=True))) for calls in by_scene]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=5000)
    parser.add_argument("--members", type=int, default=80_000)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()

    server = Halyard("bench.test", "release")
    with tempfile.TemporaryDirectory() as directory:
        try:
            server.start(Path(directory), [], "--log=1", "--store=1", "--sync=1")
            scenes = [build(server, 5, 5), build(server, options.rooms, options.members)]
            rows = list(compare(scenes, options.rounds))
        finally:
            server.stop()

    print("| Call | Small, ms | Large, ms | Small, bytes | Large, bytes | |\n" + "|---" * 6 + "|")
    for name, ((small_ms, small_size), (large_ms, large_size)) in rows:
        outgrew = large_ms > max(small_ms + 10, 3 * small_ms * max(1, large_size / small_size))
        cells = [f"{small_ms:.1f}", f"{large_ms:.1f}", f"{small_size:,.0f}", f"{large_size:,.0f}"]
        print("|", " | ".join([name, *cells, "grows" * outgrew]), "|")


if __name__ == "__main__":
    main()
