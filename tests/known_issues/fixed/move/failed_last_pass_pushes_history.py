"""Pushes begin with the first event after the move.

1. Bob has a pusher on Synapse. A last pass finds a file missing, so the operator starts Synapse again.
2. There Ann sends five messages, which are Synapse's to push.
3. The next last pass ends the move, and Ann sends one more. Halyard must push only that one.

With --control the failed pass is an ordinary one, without --last.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from move_kit import CONTROL, MOCK_PORT, Move, judge

PUSHED: list[str] = []


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        notification = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["notification"]
        if "Synapse" not in self.headers.get("User-Agent", "") and "content" in notification:
            PUSHED.append(notification["content"].get("body"))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"rejected": []}')

    def log_message(self, *_: object) -> None:
        pass


def play(move: Move) -> str | None:
    address = f"127.0.0.1:{MOCK_PORT}"
    threading.Thread(target=HTTPServer(("127.0.0.1", MOCK_PORT), Gateway).serve_forever, daemon=True).start()
    move.start(flags=["--peer", f"{address}=http://{address}"])
    ann, bob = map(move.register, ["ann", "bob"])
    move.do(bob, "POST", f"/join/{(room := move.room(ann))}")
    pusher = dict.fromkeys(["app_id", "app_display_name", "device_display_name", "lang", "pushkey"], "x")
    move.do(bob, "POST", "/pushers/set", pusher | {"kind": "http", "data": {"url": f"https://{address}/_matrix/push/v1/notify"}})
    move.do(ann, "POST", "/_matrix/media/v3/upload", b"a file")
    [file] = [it for it in (move.folder / "media/local_content").rglob("*") if it.is_file()]
    file.unlink()
    move.stop_synapse()
    move.copy(*([] if CONTROL else ["--last"]), code=1)
    file.write_bytes(b"a file")
    move.start_synapse()
    for number in range(5):
        move.say(ann, room, f"on Synapse {number}")
    move.finish()
    move.say(ann, room, "on Halyard")
    time.sleep(5)
    assert "on Halyard" in PUSHED, PUSHED
    if PUSHED != ["on Halyard"]:
        return f"Halyard pushed {PUSHED}"
    print("HOLDS")
    return None


judge(play)
