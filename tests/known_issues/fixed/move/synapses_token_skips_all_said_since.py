"""Synapse's tokens page from the place where they lay, so the gap of a limited sync can be filled.

1. Bob syncs on Synapse, and has all of a room. The server moves.
2. Ann sends 15 messages on Halyard. Bob's next sync is limited, and has the last ten.
3. He fills the gap as the specification says: /messages from `prev_batch` back to his old token, or forwards from that token.
   Both must give the first five. /members at that token must lack Cat, who joined after the move.

With --control Bob's token is Halyard's own, from just after the move.
"""

from move_kit import CONTROL, Move, judge


def play(move: Move) -> str | None:
    move.start()
    ann, bob, cat = map(move.register, ["ann", "bob", "cat"])
    room = move.room(ann)
    move.do(bob, "POST", f"/join/{room}")
    move.say(ann, room, "on Synapse")
    since = move.do(bob, "GET", "/sync")["next_batch"]
    move.finish()
    if CONTROL:
        since = move.do(bob, "GET", f"/sync?since={since}")["next_batch"]
    move.do(cat, "POST", f"/join/{room}")
    said = [f"message {number}" for number in range(15)]
    for text in said:
        move.say(ann, room, text)
    timeline = move.do(bob, "GET", f"/sync?since={since}")["rooms"]["join"][room]["timeline"]
    assert timeline["limited"] and [it["content"]["body"] for it in timeline["events"]] == said[5:]

    def page(query: str) -> list[str]:
        events = move.do(bob, "GET", f"/rooms/{room}/messages?limit=100&{query}")["chunk"]
        return [it["content"]["body"] for it in events if "body" in it["content"]]

    back = page(f"dir=b&from={timeline['prev_batch']}&to={since}")[::-1]
    forth = page(f"dir=f&from={since}&to={timeline['prev_batch']}")
    members = [it["state_key"] for it in move.do(bob, "GET", f"/rooms/{room}/members?at={since}")["chunk"]]
    if back != said[:5] or forth != said[:5] or cat["user_id"] in members:
        return f"a gap of five messages is {back} backwards and {forth} forwards. The members at the token: {members}"
    print("HOLDS")
    return None


judge(play)
