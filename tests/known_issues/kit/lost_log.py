"""Brings back a cluster whose only log node has been killed."""

from ops import CONTROL, Site
from promises.client import eventually


async def force_over_empty_log(site: Site) -> None:
    """With `--control` the log keeps its disk, and nothing is forced."""

    async def is_lost() -> bool:
        return "history is lost" in (await site.admin("status"))[1]

    site.kill("sync-1")
    if not CONTROL:
        site.wipe("log-1")
    site.start("log-1")
    if not CONTROL:
        if not await eventually(is_lost, 60, 0.5):
            raise RuntimeError("the status does not say that history is lost")
        await site.must("force-recovery", "--accept-lost-writes")
    site.start("sync-1")
    await site.in_order()
