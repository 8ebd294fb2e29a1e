"""Tells what servers said to each other about one room: its graph, and then each request."""

import json
import re
from contextlib import suppress
from urllib.parse import unquote

from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.events import make_event_from_dict

from rigs.links import Exchange
from users import Json


def body_of(message: bytes) -> object:
    head, _, body = message.partition(b"\r\n\r\n")
    if b"chunked" in head:
        body = b"".join(body.split(b"\r\n")[1::2])
    with suppress(ValueError):
        return json.loads(body)


class Graph:
    def __init__(self, room: str, version: str) -> None:
        self.room, self.version = room, KNOWN_ROOM_VERSIONS[version]
        self.events: dict[str, Json] = {}

    def take(self, value: object) -> object:
        """Keeps the room's events, and returns `value` with their ids in their place."""
        if isinstance(value, list):
            return [it for it in map(self.take, value) if it]
        if not isinstance(value, dict):
            return value
        if value.get("room_id", self.room) != self.room:
            return None
        if "hashes" not in value:
            return {key: taken for key, it in value.items() if (taken := self.take(it))}
        event = make_event_from_dict(value, self.version).event_id
        if value["content"] or event not in self.events:
            self.events[event] = value
        return event if value["content"] else f"{event} empty"

    def lines(self) -> list[str]:
        keys = "depth origin_server_ts sender type state_key content prev_events auth_events"
        events = sorted(self.events.items(), key=lambda it: it[1]["origin_server_ts"])
        return [
            " ".join([event, *(str(it.get(key, "")) for key in keys.split())])
            for event, it in events
        ]


def story_of(
    room: str, version: str, links: dict[tuple[str, str], list[Exchange]], began: float
) -> str:
    graph, lines = Graph(room, version), []
    exchanges = [(it, *pair) for pair, passed in links.items() for it in passed]
    for exchange, source, target in sorted(exchanges, key=lambda it: it[0].began):
        request = unquote(exchange.request.decode(errors="replace"))
        users = {event["sender"] for event in graph.events.values()}
        if not any(word in request for word in (room, *users, *graph.events)):
            continue
        path, status = request.split()[1].split("/", 4)[4], exchange.answer[9:12].decode()
        sent, answer = body_of(exchange.request) or {}, body_of(exchange.answer)
        edus = sent.get("edus", [])
        sent["edus"] = [it for it in edus if it["content"].get("user_id") in users]
        when = f"{exchange.began - began:.2f} to {exchange.ended - began:.2f}"
        said = f"{graph.take(sent)} {status or 'lost'} {graph.take(answer)}"
        lines.append(f"{when}: {source} > {target} {path} {said}")
    text = "\n".join([*graph.lines(), "", *lines]).replace(room, "!room")
    return re.sub(r"\$[\w+/:.-]+", lambda it: "$" + it[0].split(":")[0][-5:], text)
