"""Who reads the mail of one domain learns nothing of another's addresses, and takes none.

With `--control` the stranger's domain has no dotless i.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, stranger, domain = site.user("ann"), site.user("stranger"), "meil.example" if CONTROL else "ma\u0131l.example"
    assert ann.add_address("ann@mail.example")[0] == 200
    faults = ["a stranger is told that ann@mail.example has an account"] * (stranger.add_address(f"ann@{domain}")[0] != 200)
    assert stranger.add_address(f"bob@{domain}")[0] == 200
    return faults + ["bob@mail.example is refused to its owner"] * (site.user("bob").add_address("bob@mail.example")[0] != 200)


run(main)
