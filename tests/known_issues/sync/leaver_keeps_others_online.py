"""When two users stop sharing a room, each is told that the other is offline.

With `--control` the other one leaves.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, bob = site.user("ann"), site.user("bob")
    room = ann.room(bob)
    bob.see_online(ann)
    (ann if CONTROL else bob).must("POST", f"/rooms/{room}/leave", {})
    return ["bob has left, and is never told that ann is offline"] * ((ann.id, "offline") not in bob.presence(8))


run(main)
