#!/usr/bin/env python3
"""The entry budget is for each partition, so timers that are due together on many partitions exhaust a node at each start.

The script kills the node above MEMORY_LIMIT_MIB of resident memory, as a container limit would; the manual allows 2 GiB.
Each timer writes 4.1 MB (limit: 4 MiB). With --control the same timers are on 4 of the partitions.
"""
from __future__ import annotations

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import storage_cluster  # noqa: E402
from lib.harness import create_command_id, require  # noqa: E402
from storage_cluster import LoggedCluster, run_script  # noqa: E402

PARTITION_COUNT = 100
MEMORY_LIMIT_MIB = 2048
SET_UP_SECONDS = 20
START_COUNT, OBSERVATION_SECONDS = 5, 18
SET_TIMERS_SOURCE = """var target = sdk.NewTarget[Request]("stress", "put_rows")
var timer = sdk.NewTimer(entity, "write", target)

func setTimers(ctx *sdk.Context, request Request) (Result, error) {
	for index := range 12 {
		timer.Set(ctx, request.ID, strconv.Itoa(index), time.Unix(request.Start, 0), request)
	}
	return Result{}, nil
}

func init() {"""


def check_restarts(is_control: bool) -> tuple[bool, str]:
    with LoggedCluster(node_count=1, partition_count=PARTITION_COUNT) as cluster:
        source = Path(storage_cluster.__file__).with_name("stress.go.txt").read_text().replace('"strconv"', '"strconv"\n\t"time"')
        source_path = cluster.directory / "timers.go.txt"
        source_path.write_text(source.replace("func init() {", SET_TIMERS_SOURCE).replace(
            "Handlers: []sdk.Handler{", 'Targets: []sdk.AnyTarget{target}, Handlers: []sdk.Handler{sdk.Command("set_timers", setTimers, home),'))
        cluster.deploy_source(source_path)
        cluster.watch_memory(MEMORY_LIMIT_MIB)
        due_unix_seconds = int(time.time()) + SET_UP_SECONDS
        for index in range(PARTITION_COUNT):
            entity_id = f"r{index % 4 if is_control else index:02}/E{index}"
            request = {"id": entity_id, "last_id": entity_id, "count": 134, "size": 30_700, "start": due_unix_seconds}
            status, _ = cluster.send_with_retry("/v1/commands/stress/set_timers", request, {"Idempotency-Key": create_command_id()})
            require(status == 200, f"set_timers: status {status}")
        time.sleep(max(0, due_unix_seconds - time.time()))
        exit_count = 0
        while exit_count < START_COUNT:
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while cluster.nodes[0]["process"].poll() is None and time.monotonic() < deadline:
                time.sleep(0.1)
            if cluster.nodes[0]["process"].poll() is None:
                break
            exit_count += 1
            cluster.start_nodes(cluster.nodes)
        return exit_count == 0, (f"expected at most {MEMORY_LIMIT_MIB} MiB, got {cluster.peak_memory_mib} MiB, "
                                 f"and {exit_count} consecutive starts above the limit (of at most {START_COUNT})")


run_script(check_restarts)
