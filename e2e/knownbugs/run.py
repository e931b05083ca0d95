#!/usr/bin/env python3
"""Runs the scripts of the open bugs as expected failures, from the project's root.

A script AREA/NAME.py exits with 1 while its bug shows, with 0 once it is fixed, and with 2 if its set-up failed.
With --control it omits the trigger. This program fails if a bug no longer shows, or if the README's known issues
and the expected-failure tests name different bugs.
"""
from __future__ import annotations

import argparse
import os
import queue
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
PORTS_PER_JOB = 400
TIMEOUT_SECONDS = 600
# Many bugs need a race, so a script gets several attempts to show its bug.
ATTEMPT_COUNT = 3
VERDICTS = {0: "DID NOT SHOW", 1: "expected failure", 2: "SET-UP ERROR", 124: "TIMEOUT"}


def list_scripts() -> list[str]:
    """Scripts are executable; the other files are their libraries."""
    return [str(path.relative_to(ROOT).with_suffix("")) for path in sorted(ROOT.glob("*/*.py")) if path.stat().st_mode & 0o100]


def list_undocumented_or_untested_bugs() -> set[str]:
    tested = {Path(name).name for name in list_scripts()}
    for path in map(Path, subprocess.check_output(["git", "ls-files", "*_test.go"], text=True).splitlines()):
        tested.update(Path(name).name for name in re.findall(r'knownbug\.ExpectFailure\([\w.]+, "([\w/]+)"', path.read_text()))
    section = Path("README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    return tested ^ set(re.findall(r"`(\w+)`", " ".join(re.findall(r"Tests?: (.*)", section))))


def run_script(name: str, environment: dict[str, str]) -> int:
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile("w+") as output:
        exit_code = subprocess.run(["timeout", str(TIMEOUT_SECONDS), sys.executable, "-B", "-u", ROOT / f"{name}.py"],
                                   env=environment | {"TMPDIR": directory}, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
        output.seek(0)
        last_line = output.read().strip().rpartition("\n")[2]
    if re.match(r"(ModuleNotFound|Import|Syntax|Name)Error: ", last_line):
        exit_code = 2  # The interpreter also exits with 1 if the script does not load.
    print(f"{VERDICTS.get(exit_code, f'EXIT {exit_code}')}: {name} ({time.monotonic() - start_time:.0f} s): {last_line[:300]}", flush=True)
    return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts as AREA/NAME; by default all")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 5))
    parser.add_argument("--base-port", type=int, default=61010, help=f"each job uses {PORTS_PER_JOB} loopback ports")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(list_scripts()):
        parser.error(f"no script has the name {sorted(unknown_names)}")
    if mismatches := list_undocumented_or_untested_bugs():
        sys.exit(f"these bugs have either a line in the README's known issues or an expected-failure test, expected both: {sorted(mismatches)}")
    names = arguments.names or list_scripts()
    base_ports: queue.Queue[int] = queue.Queue()
    for index in range(arguments.jobs):
        base_ports.put(arguments.base_port + index * PORTS_PER_JOB)

    def reproduce_bug(name: str) -> bool:
        base_port = base_ports.get()
        is_shown = any(run_script(name, environment | {"QUORATE_BASE_PORT": str(base_port)}) == 1 for _ in range(ATTEMPT_COUNT))
        base_ports.put(base_port)
        return is_shown

    with tempfile.TemporaryDirectory() as output_directory, ThreadPoolExecutor(arguments.jobs) as executor:
        binary_path = str(Path(output_directory, "quorate"))
        subprocess.run(["go", "build", "-o", binary_path, "./cmd/quorate"], check=True)
        environment = os.environ | {"QUORATE_BINARY": binary_path, "AWS_EC2_METADATA_DISABLED": "true"}
        shown_count = sum(executor.map(reproduce_bug, names))
    print(f"{shown_count} of {len(names)} open bugs showed as expected")
    return int(shown_count < len(names))


if __name__ == "__main__":
    sys.exit(main())
