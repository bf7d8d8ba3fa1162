"""File systems in image files. Mounting one takes root."""

import subprocess

import pytest
from rig.nodes import BINARY


def with_image(image, point, options="defaults"):
    """Put before a command, this runs it with the image mounted, in a namespace of its own."""
    point.mkdir(exist_ok=True)
    script = f'mount -o loop,{options} {image} {point} && echo mounted && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh"]


def on_image(image, point, *command, options="defaults"):
    """Runs a subcommand that way."""
    wrapped = [*with_image(image, point, options), BINARY, *command]
    result = subprocess.run(wrapped, capture_output=True, check=False, text=True)
    if not result.stdout.startswith("mounted"):
        pytest.skip(f"cannot mount an image here: {result.stderr}")
    return result


def after_a_boot(tmp_path, name):
    """Put before a command, this shows it a new boot id, in a namespace of its own."""
    (tmp_path / name).write_text(name)
    script = f'mount --bind {tmp_path / name} /proc/sys/kernel/random/boot_id && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh"]
