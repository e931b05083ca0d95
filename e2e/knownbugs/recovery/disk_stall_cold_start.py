#!/usr/bin/env python3
"""A stall of all disks for 10 s ends in a cold start, although no process stops and no disk loses data.

--control stalls the disks for 2 s.
"""
from __future__ import annotations

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib.harness import create_command_id, run_parallel
from recovery.link_cluster import LinkCluster, run_script

PARTITION_COUNT = 32
ROUND_COUNT = 8


def run_test(is_control: bool) -> bool:
    with LinkCluster(5, "--partitions", str(PARTITION_COUNT), use_proxies=False, node_settings={"disk_fault_file": "disk-fault"}) as cluster:
        fault_path = cluster.data_directory / "disk-fault"
        for round_index in range(ROUND_COUNT):
            cluster.wait_until_ready(cluster.numbers)
            epochs = cluster.get_epochs()
            command_ids = [create_command_id() for _ in range(PARTITION_COUNT)]
            accounts = [f"r{partition:02}/A{round_index}" for partition in range(PARTITION_COUNT)]
            fault_path.write_text("stuck")
            deadline = time.monotonic() + (2 if is_control else 10)
            time.sleep(0.2)
            run_parallel(lambda account: cluster.send_command("transfers/open_account", {"account_id": account + "-stalled"}, create_command_id()), accounts)
            time.sleep(max(0, deadline - time.monotonic()))
            fault_path.write_text("")
            time.sleep(3)
            cold_start_count = sum(before != after for before, after in zip(epochs, cluster.get_epochs()))
            statuses = [cluster.send_with_retry("/v1/commands/transfers/open_account", {"account_id": account}, {"Idempotency-Key": command_id})[0]
                        for account, command_id in zip(accounts, command_ids)]
            print(f"expected 0 cold starts and 0 too_old; got {cold_start_count} and {statuses.count(410)} of {PARTITION_COUNT}")
            if cold_start_count:
                return True
        return False


run_script(run_test)
