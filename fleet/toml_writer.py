"""Writes TOML."""

import json
import math
from pathlib import Path
from typing import Any

Table = dict[str, Any]


def write_toml(path: Path, table: Table) -> None:
    """The standard library only reads TOML, and the machines may have nothing else."""

    def pairs(table: Table) -> list[str]:
        return [f"{json.dumps(key)} = {text(value)}" for key, value in table.items()]

    def text(value: Any) -> str:
        if isinstance(value, dict):
            return "{ " + ", ".join(pairs(value)) + " }"
        if isinstance(value, list):
            gap = ",\n  " if any(isinstance(each, dict) for each in value) else ", "
            return "[" + gap.join(map(text, value)) + "]"
        if isinstance(value, float) and not math.isfinite(value):
            return str(value)
        return json.dumps(value, ensure_ascii=False, default=str)

    path.write_text("\n".join(pairs(table)) + "\n")
