"""File systems in image files. Mounting one takes root."""

import subprocess

import pytest
from rig.nodes import BINARY


def on_image(image, point, *command, options="defaults"):
    """Runs a subcommand with the image mounted, in a mount namespace of its own."""
    point.mkdir(exist_ok=True)
    script = f'mount -o loop,{options} {image} {point} && echo mounted && exec "$@"'
    wrapped = ["unshare", "--mount", "sh", "-c", script, "sh", BINARY, *command]
    result = subprocess.run(wrapped, capture_output=True, check=False, text=True)
    if not result.stdout.startswith("mounted"):
        pytest.skip(f"cannot mount an image here: {result.stderr}")
    return result
