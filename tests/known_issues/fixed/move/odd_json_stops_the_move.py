"""What Synapse has accepted is moved, and can be read afterwards (docs/from-synapse.md).

Synapse is given seeded pieces of JSON that `serde_json` cannot parse, each beside a plain mark, and a push rule with a tweak of 100
KB. The server moves. Each mark must be served, and the rule must still notify, without the tweak. With `--control` all is plain and
small.
"""

import json
import random
import sqlite3
from contextlib import closing

from move_kit import CONTROL, HALYARD_PORT, Move, judge
from odd_json import NEARLY_ENDLESS, odd_text, written


def play(move: Move) -> str | None:
    move.start()
    ann, bob, dice = move.register("ann"), move.register("bob"), random.Random(1)
    own, room = f"/user/{ann['user_id']}", move.room(bob)
    move.do(ann, "POST", f"/rooms/{room}/join")
    version = move.do(ann, "POST", "/room_keys/version", {"algorithm": "any", "auth_data": {}})["version"]
    key, piece = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}, {"odd": "ODD", "body": "MARK"}
    doors = [
        ("/sendToDevice/m.odd/MARK", {"messages": {ann["user_id"]: {"*": piece}}}, "/sync"),
        (f"{own}/account_data/MARK", piece, "/sync"),
        (f"{own}/rooms/{room}/tags/MARK", piece, "/sync"),
        (f"/room_keys/keys/{room}/MARK?version={version}", key | {"session_data": piece}, f"/room_keys/keys?version={version}"),
        ("/pushrules/global/content/MARK", {"pattern": "never", "actions": [{"set_tweak": "odd", "value": "ODD"}]}, "/pushrules/"),
    ]
    due = {}
    for nth, text in enumerate([r'"\ud83d"', str(NEARLY_ENDLESS), *(odd_text(dice) for _ in range(6))]):
        for place, (path, body, reader) in enumerate(doors):
            mark = f"piece{nth}door{place}x"
            if (
                move.ask(ann, "PUT", path.replace("MARK", mark), written(body, "1" if CONTROL else text).replace("MARK", mark).encode())[0]
                == 200
            ):
                due[mark] = reader
    assert len(due) >= 2 * len(doors), due
    move.do(ann, "PUT", "/pushrules/global/override/all", {"conditions": [], "actions": ["notify"]})

    move.stop_synapse()
    tweak = {"set_tweak": "large", "value": [{"": 0}] * (1 if CONTROL else 14_000)}
    # This Synapse takes so large a rule only if it is set up to.
    with closing(sqlite3.connect(move.folder / "synapse.db")) as database, database:
        actions = json.dumps([tweak, "notify", {"set_tweak": "highlight"}])
        database.execute("UPDATE push_rules SET actions = ? WHERE rule_id = 'global/override/all'", [actions])
    code, said = move.admin("import-synapse", move.config, "--last")
    if code != 0:
        return f"the move ended with {code}: {said[-400:]}"
    move.port = HALYARD_PORT
    shown = {reader: json.dumps(move.do(ann, "GET", reader)) for reader in set(due.values())}
    if missing := [mark for mark, reader in due.items() if mark not in shown[reader]]:
        return f"these are gone: {missing}"
    move.say(bob, room, "hello")
    actions = move.do(ann, "GET", "/notifications")["notifications"][0]["actions"]
    return (
        None if actions == [tweak] * CONTROL + ["notify", {"set_tweak": "highlight"}] else f"the message has the actions {actions!s:.200}"
    )


judge(play)
