"""When two users stop sharing a room, each is told that the other is offline.

With `--control` the other one leaves.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, bob = site.user("ann"), site.user("bob")
    room = ann.room(bob)
    bob.see_online(ann)
    (ann if CONTROL else bob).must("POST", f"/rooms/{room}/leave", {})
    for _ in range(60):
        ann.presence(0)
        if (ann.id, "offline") in bob.presence(1):
            return []
    return ["bob has left, and is never told that ann is offline"]


run(main)
