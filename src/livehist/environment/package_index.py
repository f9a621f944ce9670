"""Runs uv on a node's package index. Only wheels are accepted, so no package's code runs beside the credentials."""

import asyncio
import os
import re
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from uv import find_uv_bin

from livehist.errors import RequirementsError
from livehist.model.files import is_url
from livehist.system.confined_command import confine_command

MAX_MESSAGE_LENGTH = 4000

_URL = re.compile(r"\w+://[^\s`]*[^\s`)]")  # A token may be in any part of it.


async def run_uv_pip(directory: Path, package_index: str | None, requirements: Iterable[str], *arguments: str) -> str:
    """Return the output of `uv pip *arguments FILE`, where FILE lists `requirements`. It writes only in `directory`.

    `package_index` is a URL or a directory of wheels. None leaves the index to uv's own configuration.
    """
    (directory / "requirements.txt").write_text("\n".join(requirements))
    command = [find_uv_bin(), "pip", *arguments, "requirements.txt", "--only-binary=:all:", "--color=never"]
    command += [f"--directory={directory}", f"--cache-dir={directory / 'cache'}", f"--python={sys.executable}"]
    variables = {"TMPDIR": str(directory)}
    if package_index is not None and is_url(package_index):
        variables["UV_DEFAULT_INDEX"] = package_index  # Every process can read another's arguments.
    elif package_index is not None:
        command += ["--no-index", "--find-links", package_index]
    process = await asyncio.create_subprocess_exec(
        *confine_command(command, [], [], [str(directory)]),
        env=os.environ | variables,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        output, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        message = _URL.sub("<package_index>", errors.decode(errors="replace"))
        raise RequirementsError(re.sub(r"^Using .*\n", "", message).strip()[-MAX_MESSAGE_LENGTH:])
    return output.decode()
