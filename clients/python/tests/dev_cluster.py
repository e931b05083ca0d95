"""A "quorate dev" cluster of three nodes with TLS and the claims module, in a temporary directory."""

import contextlib
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "clients/python/build"


def find_free_ports(port_count: int) -> int:
    """Returns the first of port_count free ports, below the ephemeral range and those of the other tests."""
    while True:
        first_port = random.randrange(4900, 5200)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port


def run_cli(directory: Path, *arguments: str) -> str:
    environment = os.environ | {"QUORATE_CLUSTER": "D/cluster.json"}
    return subprocess.check_output([BUILD_DIRECTORY / "quorate", *arguments], cwd=directory, env=environment, text=True)


@contextlib.contextmanager
def start_cluster() -> Iterator[Path]:
    """Yields the directory that has D/cluster.json."""
    flags = ["--data-dir", "D", "--tls", "--nodes", "3", "--partitions", "2", "--base-port", str(find_free_ports(4) + 1)]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen([BUILD_DIRECTORY / "quorate", "dev", *flags], cwd=directory, stdout=subprocess.DEVNULL) as process,
    ):
        try:
            deadline = time.monotonic() + 300
            while not Path(directory, "D/cluster.json").exists():
                assert process.poll() is None and time.monotonic() < deadline, "quorate dev has not started"
                time.sleep(0.05)
            run_cli(Path(directory), "feed", "enable")
            yield Path(directory)
        finally:
            process.terminate()
