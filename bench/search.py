"""Fills a server with messages, and times searches as Element Web makes them.

It starts `halyard serve`, or with `--url` uses a server that has open registration and no rate
limits. Words and rooms are both drawn by Zipf's law, and every run has the same messages and terms.
`--data` keeps the messages for the next run.

Synapse would need days to take ten million messages, so `--database` writes them into its tables.
"""

import argparse
import asyncio
import http.client
import itertools
import json
import random
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache, partial
from pathlib import Path
from statistics import median, quantiles
from typing import Any
from urllib.parse import quote, urlparse

import synapse_rows
from rigs.launch import Port, binary, start_whole

ROOMS = 1000
ROOMS_OF_A_MEMBER = 30
SYLLABLES = [first + second for first in "bdfgklmnprtvz" for second in "aiou"]
WORDS = ["".join(it) for it in itertools.islice(itertools.product(SYLLABLES, repeat=3), 100_000)]
# By the words' ranks. The commonest is in two messages of three.
TERMS = {
    "one of the ten commonest words": lambda: random.choice(WORDS[:10]),
    "a word of rank 100 to 10,000": lambda: random.choice(WORDS[100:10_000]),
    "two words": lambda: f"{random.choice(WORDS[:100])} {random.choice(WORDS[100:1000])}",
}
# One account may write only so much.
AUTHORS = 20
BATCH = 50_000
SENDERS = 4
CONNECTIONS_A_SENDER = 64


class Client:
    def __init__(self, url: str, token: str = "") -> None:
        self.connection = http.client.HTTPConnection(urlparse(url).netloc)
        self.token, self.refusals = token, 0

    def call(self, method: str, path: str, body: dict) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        while True:
            self.connection.request(method, f"/_matrix/client/v3{path}", json.dumps(body), headers)
            response = self.connection.getresponse()
            answer = json.load(response)
            if response.status not in (429, 503):
                assert response.status == 200, answer
                return answer
            self.refusals += 1
            time.sleep(0.2)

    def search(self, term: str, rooms: list[str] | None, order: str = "recent") -> dict[str, Any]:
        around = {"before_limit": 1, "after_limit": 1, "include_profile": True}
        criteria = {"search_term": term, "order_by": order, "event_context": around}
        criteria["filter"] = {"limit": 10} | ({"rooms": rooms} if rooms else {})
        answer = self.call("POST", "/search", {"search_categories": {"room_events": criteria}})
        return answer["search_categories"]["room_events"]


def register(url: str) -> str:
    body = {"username": f"u{uuid.uuid4().hex}", "password": "-", "auth": {"type": "m.login.dummy"}}
    return Client(url).call("POST", "/register", body)["access_token"]


def zipf(count: int) -> list[float]:
    return list(itertools.accumulate(1 / rank for rank in range(1, count + 1)))


@cache
def prose() -> list[str]:
    return random.Random(0).choices(WORDS, cum_weights=zipf(len(WORDS)), k=4_000_000)


def messages_of(batch: range) -> Iterator[tuple[int, int, str]]:
    """The number of each one's room and author, and its text."""
    draw, words = random.Random(batch.start), prose()
    for room in draw.choices(range(ROOMS), cum_weights=zipf(ROOMS), k=len(batch)):
        start = draw.randrange(len(words) - 24)
        yield room, draw.randrange(AUTHORS), " ".join(words[start : start + draw.randint(2, 24)])


def send(url: str, tokens: list[str], rooms: list[str], batch: range) -> None:
    """With no HTTP library, which would take more CPU than the server."""
    paths = [f"/_matrix/client/v3/rooms/{quote(room)}/send/m.room.message" for room in rooms]
    unsent, address = messages_of(batch), urlparse(url)

    async def on_one_connection() -> None:
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        for room, author, text in unsent:
            path, token = paths[room], tokens[author]
            body = f'{{"msgtype":"m.text","body":"{text}"}}'
            head = f"PUT {path}/{random.getrandbits(64):x} HTTP/1.1\r\nHost: {address.netloc}"
            head += f"\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
            while True:
                writer.write(f"{head}\r\n\r\n{body}".encode())
                # The answer's body is one flat object, which may come as a chunk.
                answer = await reader.readuntil(b"}")
                if b'"event_id"' in answer:
                    break
                assert b"HTTP/1.1 429" in answer or b"HTTP/1.1 503" in answer, answer
                await asyncio.sleep(0.2)
        writer.close()

    async def on_all() -> None:
        await asyncio.gather(*(on_one_connection() for _ in range(CONNECTIONS_A_SENDER)))

    asyncio.run(on_all())


def write_rows(database: str, rooms: list[str], authors: list[str], batch: range) -> None:
    messages = [(rooms[room], authors[author], text) for room, author, text in messages_of(batch)]
    synapse_rows.write(database, batch.start, messages)


def found_scene(url: str) -> dict[str, Any]:
    """The owner is in every room. The member is in the busiest, and others of every size."""
    owner, member = Client(url, register(url)), Client(url, register(url))
    create = lambda: owner.call("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    rooms = [create() for _ in range(ROOMS)]
    for room in rooms[:: ROOMS // ROOMS_OF_A_MEMBER][:ROOMS_OF_A_MEMBER]:
        member.call("POST", f"/join/{quote(room)}", {})
    authors = [Client(url, register(url)) for _ in range(AUTHORS)]
    join_all = lambda author: [author.call("POST", f"/join/{quote(it)}", {}) for it in rooms]
    with ThreadPoolExecutor(AUTHORS) as pool:
        list(pool.map(join_all, authors))
    return {
        "owner": owner.token,
        "authors": [author.token for author in authors],
        "member": member.token,
        "rooms": rooms,
        "messages": 0,
    }


def fill(url: str, scene: dict[str, Any], messages: int, database: str | None) -> None:
    began, missing = time.monotonic(), range(scene["messages"], messages)
    batches = [missing[at : at + BATCH] for at in range(0, len(missing), BATCH)]
    with ExitStack() as cleanup:
        work = partial(send, url, scene["authors"], scene["rooms"])
        if database and missing:
            cleanup.enter_context(synapse_rows.filling(database))
            whoami = lambda token: Client(url, token).call("GET", "/account/whoami", {})["user_id"]
            authors = [whoami(token) for token in scene["authors"]]
            work = partial(write_rows, database, scene["rooms"], authors)
        list(cleanup.enter_context(ProcessPoolExecutor(SENDERS)).map(work, batches))
    scene["messages"] += len(missing)
    print(f"Sent {len(missing)} messages in {time.monotonic() - began:.0f} s", flush=True)


def time_searches(url: str, scene: dict[str, Any], count: int) -> None:
    owner, member = Client(url, scene["owner"]), Client(url, scene["member"])
    for name, client in [("member", member), ("owner", owner)]:
        began = time.monotonic()
        matches = client.search(WORDS[0], None)["count"]
        took = f"{time.monotonic() - began:.2f} s, after {client.refusals} refusals"
        print(f"The {name}'s first search counted {matches} in {took}", flush=True)
        # The server would close it while the other waits for the index.
        client.connection.close()
    print(f"\n| In {scene['messages']} messages | Of | p50, ms | p99, ms |\n|---|---|---|---|")
    for scope, client, rooms, order in [
        ("The busiest room", member, scene["rooms"][:1], "recent"),
        (f"{ROOMS_OF_A_MEMBER} rooms", member, None, "recent"),
        (f"{ROOMS_OF_A_MEMBER} rooms, by rank", member, None, "rank"),
        (f"All {ROOMS} rooms", owner, None, "recent"),
    ]:
        for kind, term in TERMS.items():
            times = []
            random.seed(f"{scope}, {kind}")
            for _ in range(count):
                began = time.monotonic()
                client.search(term(), rooms, order)
                times.append(1000 * (time.monotonic() - began))
            p99 = quantiles(times, n=100, method="inclusive")[98]
            print(f"| {scope} | {kind} | {median(times):.0f} | {p99:.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("messages", type=int)
    parser.add_argument("--searches", type=int, default=200, help="for each row; 0 only fills")
    parser.add_argument("--data", type=Path)
    parser.add_argument("--url")
    parser.add_argument("--database", help="that of the Synapse at --url, as libpq names it")
    options = parser.parse_args()
    with ExitStack() as cleanup:
        folder = options.data or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(parents=True, exist_ok=True)
        port, kept = Port(), folder / "scene.json"
        if not options.url:
            where = {"name": "bench.test", "port": port, "data": folder / "data"}
            start_whole(cleanup, Path(binary()), "serve", **where, peers={})
        url = options.url or port.url
        scene = json.loads(kept.read_text()) if kept.exists() else found_scene(url)
        kept.write_text(json.dumps(scene))
        fill(url, scene, options.messages, options.database)
        kept.write_text(json.dumps(scene))
        if options.searches:
            time_searches(url, scene, options.searches)


if __name__ == "__main__":
    main()
