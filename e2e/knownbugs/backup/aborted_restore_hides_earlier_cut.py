#!/usr/bin/env python3
"""An aborted restore hides the cut of an earlier restore that has served, but has not archived.

The first restore discards 200 deposits with --until, acknowledges 20 during an outage of the archive, and is lost. One node of
a second restore starts. A third restore then returns to the discarded history. With --control that node never starts.
"""
from __future__ import annotations

import datetime
import time
from typing import Any

from restore_harness import IS_CONTROL, Cluster, Environment, run_scenario, wait_until


def submit_deposits(cluster: Cluster, deposit_count: int, amount_cents: int) -> list[dict[str, Any]]:
    return [cluster.run_command("starter/deposit", account_id="r00/A", amount_cents=amount_cents)["receipt"] for _ in range(deposit_count)]


def check_third_restore(environment: Environment) -> tuple[bool, str]:
    original = environment.create_cluster("original", partition_count=1).start_nodes().wait_until_ready()
    original.run_cli("module", "deploy", "examples/starter")
    submit_deposits(original, 1, 1)
    original.create_backup()
    until = datetime.datetime.now(datetime.timezone.utc).isoformat()
    submit_deposits(original, 200, 1000)
    time.sleep(4)
    original.kill_nodes()
    first = environment.restore_cluster("first", original, "--until", until)
    partition_path = environment.archive / "ledger/00000"
    unavailable_path = partition_path.rename(environment.directory / "unavailable")
    partition_path.touch()
    submit_deposits(first.start_nodes().wait_until_ready(), 20, 1)
    first.kill_nodes()
    partition_path.unlink()
    unavailable_path.rename(partition_path)
    second = environment.restore_cluster("second", original)
    if not IS_CONTROL:
        second.start_nodes(second.nodes[:1])
        wait_until(lambda: "recorded the restore" in second.read_logs(), "the second restore is recorded")
        second.kill_nodes(second.nodes[:1])
    third = environment.restore_cluster("third", original).start_nodes().wait_until_ready()
    returned_count = third.run_query("starter/get_account", account_id="r00/A")["balance_cents"] // 1000
    return returned_count == 0, f"expected 0 discarded deposits in the third restore, got {returned_count}"


run_scenario(check_third_restore)
