#!/usr/bin/python3
"""Fails if a folder of src/ includes one that CMakeLists.txt does not put beneath it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def allowed_folders(cmake_lists: str) -> dict[str, set[str]]:
    """Maps each folder to itself and all that it links, directly or not."""
    allowed: dict[str, set[str]] = {}
    for folder, libraries in re.findall(r"^varve_library\((\w+)([^)]*)\)", cmake_lists, re.M):
        beneath = (allowed[name] for name in re.findall(r"\bvarve_(\w+)", libraries))
        allowed[folder] = {folder}.union(*beneath)
    return allowed


def violations(root: Path) -> Iterator[str]:
    allowed = allowed_folders((root / "CMakeLists.txt").read_text())
    for path in sorted([*root.glob("src/**/*.h"), *root.glob("src/**/*.cc")]):
        folder = path.relative_to(root).parts[1]
        for used in re.findall(r'^#include "([^/"]+)/', path.read_text(), re.M):
            if used not in allowed.get(folder, set()):
                yield f"{path.relative_to(root)}: src/{folder} may not use src/{used}"


if __name__ == "__main__":
    sys.exit("\n".join(violations(ROOT)) or 0)
