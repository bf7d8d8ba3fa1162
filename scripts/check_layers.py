#!/usr/bin/python3
"""Fails if a folder of src/ includes one that CMakeLists.txt does not put beneath it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def allowed_folders(cmake_lists: str) -> dict[Path, set[Path]]:
    """Maps each library's folder to itself and all that it links, directly or not."""
    allowed: dict[Path, set[Path]] = {}
    folders: dict[str, Path] = {}
    for name, libraries in re.findall(r"^varve_library\(([\w/]+)([^)]*)\)", cmake_lists, re.M):
        folder = folders[name.replace("/", "_")] = Path(name)
        beneath = (allowed[folders[used]] for used in re.findall(r"\bvarve_(\w+)", libraries))
        allowed[folder] = {folder}.union(*beneath)
    return allowed


def violations(root: Path) -> Iterator[str]:
    allowed = allowed_folders((root / "CMakeLists.txt").read_text())

    def library_of(file: Path) -> Path:
        return next((folder for folder in file.parents if folder in allowed), file.parent)

    for path in sorted([*root.glob("src/**/*.h"), *root.glob("src/**/*.cc")]):
        folder = library_of(path.relative_to(root / "src"))
        for header in re.findall(r'^#include "([^"]+/[^"]+)"', path.read_text(), re.M):
            if (used := library_of(Path(header))) not in allowed.get(folder, set()):
                yield f"{path.relative_to(root)}: src/{folder} may not use src/{used}"


if __name__ == "__main__":
    sys.exit("\n".join(violations(ROOT)) or 0)
