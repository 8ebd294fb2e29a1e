"""`take-over` is refused also for a cluster that another has displaced, if that one went on (rehearsals.md).

A restored cluster takes over beside the first, and a device logs out there. With --control the first is only a rehearsal.
"""

from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from promises.client import eventually
from rehearsing import fill_rehearsal


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (first, twin):
        with_archive(first)
        await first.launch("node-1")
        thief = await first.user("ann")
        await archived(first)
        await fill_rehearsal(first, twin, "--rehearsal" if CONTROL else "--take-over")
        twin.start()
        await twin.listening()
        server, other = (first, twin) if CONTROL else (twin, first)

        async def is_isolated() -> bool:
            return "a rehearsal" in (await other.admin("status"))[1]

        assert await eventually(is_isolated, 120, 0.5)
        await thief.at(server.urls[0]).insist("POST", "/logout", {})
        await archived(server)
        await server.stop()
        code, said = await other.admin("take-over")
        if not code:
            return ["it takes over, and undoes the logout"]
        assert "the server went on" in said, said
        await other.must("take-over", "--exactly")
        return []


run(main)
