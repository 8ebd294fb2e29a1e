"""A rehearsal deletes no file, also when a pass from Synapse finds that one is gone there.

1. Ann uploads a file to Synapse, and a pass copies it. Synapse then deletes it.
2. A backup is restored as a rehearsal, which shares the folder for media. A pass runs in it. The file must still be there.
3. It takes over, and the next pass must delete the file.

With --control no pass runs in the rehearsal.
"""

import shutil

from move_kit import CONTROL, NAME, Move, judge


def play(move: Move) -> str | None:
    move.start()
    ann = move.register("ann", admin=True)
    name = move.do(ann, "POST", "/_matrix/media/v3/upload", b"a file")["content_uri"].rsplit("/", 1)[1]
    move.copy()
    (file,) = (move.data / "media").rglob(name)
    move.do(ann, "DELETE", f"/_synapse/admin/v1/media/{NAME}/{name}")
    assert move.admin("backup", move.folder / "backup")[0] == 0
    move.halyard.terminate()
    move.halyard.wait()
    shutil.rmtree(move.data / "data")
    assert move.admin("restore", move.folder / "backup", "--rehearsal")[0] == 0
    move.start_halyard()
    if not CONTROL:
        print(move.admin("import-synapse", move.config))
    if not file.exists():
        return "the rehearsal has deleted the file"
    assert move.admin("take-over")[0] == 0
    move.copy()
    return "the server keeps the file" if file.exists() else None


judge(play)
