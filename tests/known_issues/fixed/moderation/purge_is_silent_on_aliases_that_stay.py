"""`rooms purge` says so if an alias of the room stays, since its partition has no majority (docs/retention.md)."""

from ops import run
from stranded_alias import stranded_alias


async def main() -> list[str]:
    async with stranded_alias() as (stage, ann, room, path):
        code, said = await stage.cluster.admin("rooms", "purge", room, "--for-good")
        print(code, said)
        assert "is blocked" in said, said
        stays = (await ann.call("GET", path)).status != 404
        return [f"the alias stays, and the operator read only {said!r}"] * (stays and "aliases" not in said)


run(main)
