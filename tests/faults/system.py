"""Child processes, none of which outlives the run."""

import asyncio
from asyncio.subprocess import PIPE, STDOUT, Process
from pathlib import Path

from rig.processes import TIED


class CommandError(Exception):
    pass


async def call(*command: object, stdin: str = "") -> str:
    """Runs a command to its end, and returns what it printed."""
    words = [str(word) for word in command]
    process = await asyncio.create_subprocess_exec(*words, stdin=PIPE, stdout=PIPE, stderr=STDOUT)
    output = (await process.communicate(stdin.encode()))[0].decode()
    if process.returncode:
        raise CommandError(f"{' '.join(words)} failed: {output}")
    return output.strip()


async def spawn(log: Path, *command: object) -> Process:
    """Starts a process that the kernel kills when this one ends, however it ends."""
    with log.open("ab") as output:
        return await asyncio.create_subprocess_exec(
            *(*TIED, *map(str, command)),
            stdin=PIPE,
            stdout=output,
            stderr=output,
            # Otherwise a paused node gets SIGHUP if the shell that started the run exits.
            start_new_session=True,
        )
