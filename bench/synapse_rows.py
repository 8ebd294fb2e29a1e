"""Writes messages straight into the tables of a throwaway Synapse, for `search.py`.

They get the rows that a search reads, and no others. Their events have no parents and no signature,
so Synapse has less to read than for real ones.
"""

import io
from base64 import urlsafe_b64encode
from collections.abc import Iterator
from contextlib import closing, contextmanager
from hashlib import sha256

import psycopg2

COLUMNS = {
    "events": "event_id, room_id, stream_ordering, topological_ordering, depth, origin_server_ts,"
    " received_ts, sender, type, processed, outlier, contains_url, instance_name",
    "event_json": "event_id, room_id, internal_metadata, json, format_version",
    "event_to_state_groups": "event_id, state_group",
    "texts": "event_id, room_id, stream_ordering, origin_server_ts, body",
}
TABLES = ("events", "event_json", "event_to_state_groups", "event_search")
# Above all that the rooms had before.
FIRST_ORDERING = 1_000_000


@contextmanager
def filling(database: str) -> Iterator[None]:
    """Makes the indexes anew afterwards, and leaves the planner's statistics fresh."""
    with closing(psycopg2.connect(database)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        plain = "tablename IN %s AND indexdef NOT LIKE '%%UNIQUE%%'"
        cursor.execute(f"SELECT indexname, indexdef FROM pg_indexes WHERE {plain}", [TABLES])
        indexes = dict(cursor.fetchall())
        cursor.execute(f"DROP INDEX {', '.join(indexes)}; SET maintenance_work_mem = '1GB'")
        yield
        for definition in indexes.values():
            cursor.execute(definition)
        cursor.execute("SELECT setval('events_stream_seq', max(stream_ordering)) FROM events")
        cursor.execute(f"VACUUM ANALYZE {', '.join(TABLES)}")


def write(database: str, first: int, messages: list[tuple[str, str, str]]) -> None:
    """Each message is a room, a sender and a plain text. `first` is the number of the first."""
    with closing(psycopg2.connect(database)) as connection, connection.cursor() as cursor:
        ends = "event_forward_extremities JOIN event_to_state_groups USING (event_id)"
        cursor.execute(f"SELECT room_id, state_group FROM {ends}")
        states = dict(cursor.fetchall())
        before = f"stream_ordering < {FIRST_ORDERING}"
        cursor.execute(f"SELECT max(origin_server_ts) FROM events WHERE {before}")
        [(began,)], rows = cursor.fetchall(), {table: io.StringIO() for table in COLUMNS}
        for order, (room, sender, text) in enumerate(messages, FIRST_ORDERING + first):
            at = began + order
            rest = (
                f'"depth":{order},"hashes":{{"sha256":""}},"origin_server_ts":{at},"prev_events":[],'
                f'"room_id":"{room}","sender":"{sender}","type":"m.room.message"'
            )
            # Synapse checks an event's id whenever it reads the event.
            digest = sha256(f'{{"auth_events":[],"content":{{}},{rest}}}'.encode()).digest()
            key = f"${urlsafe_b64encode(digest).decode().rstrip('=')}\t{room}"
            content = f'{{"body":"{text}","msgtype":"m.text"}}'
            event = (
                f'{{"auth_events":[],"content":{content},{rest},"signatures":{{}},"unsigned":{{}}}}'
            )
            places = f"{order}\t{order}\t{order}\t{at}\t{at}"
            rows["events"].write(f"{key}\t{places}\t{sender}\tm.room.message\tt\tf\tf\tmaster\n")
            rows["event_json"].write(f"{key}\t{{}}\t{event}\t{event_format(room)}\n")
            rows["event_to_state_groups"].write(f"{key.split()[0]}\t{states[room]}\n")
            rows["texts"].write(f"{key}\t{order}\t{at}\t{text}\n")
        cursor.execute("CREATE TEMP TABLE texts (LIKE event_search, body text)")
        for table, columns in COLUMNS.items():
            rows[table].seek(0)
            cursor.copy_expert(f"COPY {table} ({columns}) FROM STDIN", rows[table])
        same = "event_id, room_id, stream_ordering, origin_server_ts"
        cursor.execute(
            f"INSERT INTO event_search ({same}, key, vector)"
            f" SELECT {same}, 'content.body', to_tsvector('english', body) FROM texts"
        )
        connection.commit()


def event_format(room: str) -> int:
    """From room version 12 on, a room's id names no server."""
    return 3 if ":" in room else 4
