"""A reset link that was used stays spent after the operator has gone back to a copy of the data folder.

With `--control` the node is only restarted, after which a link that was not used must still work.
"""

# Also: --control

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, [node] = site.user("ann"), site.cluster.nodes.values()
    assert ann.add_address("ann@mail.example")[0] == 200
    node.stop()
    node.copy_disk()
    # Each return to the copy is a loss of its own.
    for nth in range(2):
        node.start().wait_until(node.is_healthy)
        link = site.ask("password", "ann@mail.example")[1]
        if not CONTROL:
            assert site.press(link, "password", password="her new password") == 200
        node.stop()
        if not CONTROL:
            node.roll_back()
            node.copy_disk()
        node.start().wait_until(node.is_healthy)
        if ((status := site.press(link, "password", password="a third password")) == 200) != CONTROL:
            return [f"link {nth + 1} gets {status}"]
        node.stop()
    return []


run(main)
