"""A rehearsal as docs/backup.md describes it."""

from ops import Site
from promises.client import eventually
from restoring import twin_of


async def fill_rehearsal(real: Site, twin: Site, *arguments: str) -> None:
    twin_of(real, twin, real.settings)
    await twin.must("restore", "--archive", *arguments, on="node-1")


async def start_rehearsal(twin: Site) -> None:
    """Returns once the restored cluster says that it is a rehearsal."""
    twin.start()

    async def knows() -> bool:
        return "rehearsal" in (await twin.admin("status"))[1].replace(str(twin.folder.parent), "")

    if not await eventually(knows, 40, 0.5):
        raise RuntimeError("the restored cluster is not taken for a rehearsal")
