"""A move that ends must not bring what Synapse had revoked by then (docs/from-synapse.md: "Mend it and run the pass
again", "Until step 5, start Synapse again", "Each pass brings only what has changed").

A last pass finds a file missing and exits with 1, so the operator starts Synapse again. There a registration token is
deleted, an alias is deleted, a pusher is removed and a room is unblocked. The file is put back, and the next last pass
ends the move. With --control the failed pass is an ordinary one, without --last.
"""

from move_kit import CONTROL, HALYARD_PORT, MOCK_PORT, NAME, Move, judge

TOKENS = "/_synapse/admin/v1/registration_tokens"


def play(move: Move) -> object:
    move.start(enable_registration=True, registration_requires_token=True)
    ann, bob = move.register("ann", admin=True), move.register("bob")
    room, blocked = move.room(ann, room_alias_name="old"), move.room(ann)
    move.do(ann, "PUT", f"/_synapse/admin/v1/rooms/{blocked}/block", {"block": True})
    move.do(ann, "POST", f"{TOKENS}/new", {"token": "leaked"})
    pusher = dict.fromkeys(["app_id", "app_display_name", "device_display_name", "lang", "pushkey"], "x")
    gateway = {"url": f"http://127.0.0.1:{MOCK_PORT}/_matrix/push/v1/notify"}
    move.do(bob, "POST", "/pushers/set", pusher | {"kind": "http", "data": gateway})
    move.do(ann, "POST", "/_matrix/media/v3/upload", b"a file")
    [file] = [it for it in (move.folder / "media/local_content").rglob("*") if it.is_file()]
    file.unlink()
    move.stop_synapse()
    move.copy(*([] if CONTROL else ["--last"]), code=1)

    move.start_synapse()
    move.do(ann, "DELETE", f"{TOKENS}/leaked")
    move.do(ann, "DELETE", f"/directory/room/#old:{NAME}")
    move.do(bob, "POST", "/pushers/set", pusher | {"kind": None})
    move.do(ann, "PUT", f"/_synapse/admin/v1/rooms/{blocked}/block", {"block": False})
    file.write_bytes(b"a file")
    move.stop_synapse()
    said = move.copy("--last", code=None)
    print(said)
    if "The move has ended" not in said:
        return None
    move.port = HALYARD_PORT

    wrong = {
        "the deleted registration token makes an account": move.admits("stranger", "leaked"),
        "the deleted alias resolves": move.ask(bob, "GET", f"/directory/room/#old:{NAME}")[1].get("room_id") == room,
        "the removed pusher is back": move.do(bob, "GET", "/pushers")["pushers"],
        "the unblocked room is blocked": move.ask(bob, "POST", f"/join/{blocked}")[0] != 200,
    }
    return "; ".join(what for what, holds in wrong.items() if holds)


judge(play)
