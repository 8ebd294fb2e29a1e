"""Case and accents do not matter in a search.

With `--control` each term is the message itself.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann = site.user("ann")
    room, pairs = ann.room(), {"Straße": "STRASSE", "IŞIK": "ışık", "Łódź": "lodz", "Søren": "soren", "مُحَمَّد": "محمد"}
    for text in pairs:
        ann.say(room, text)
    return [f"{term} does not find {text}" for text, term in pairs.items() if not ann.count_found(text if CONTROL else term)]


run(main)
