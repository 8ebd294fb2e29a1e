"""The last pass does not end a move while Synapse runs, whose later writes would be lost.

The import only reads, so the operator gives it a role of PostgreSQL's that can only read, in a second file. Synapse is
left running by mistake. The last pass must be refused. With --control the import uses Synapse's own role.
"""

import json

from fed import CONTROL, has, main, say
from federated_move import moving


async def case() -> str | None:
    async with moving(others=0) as move:
        ann = await move.net.user(move.name, "ann")
        room = await ann.create_room()
        move.sql("CREATE ROLE reader LOGIN; GRANT pg_read_all_data TO reader")
        role = move.folder / "role.yaml"
        arguments = move.database["args"] | ({} if CONTROL else {"user": "reader"})
        role.write_text(json.dumps({"database": move.database | {"args": arguments}}))
        await move.copy(role)
        _, report = await move.site.admin("import-synapse", move.config, role, "--last")
        print(report.splitlines()[-1])
        if "The move has ended" in report:
            event = await say(ann, room, "acknowledged")
            await move.stop_synapse()
            await move.site.admin("import-synapse", move.config, role, "--last")
            if not await has(ann.at(move.site.urls[0]), room, event):
                return "the move ended beside a running Synapse, and no pass brings a message that it then acknowledged"


main(case)
