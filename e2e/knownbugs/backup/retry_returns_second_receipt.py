#!/usr/bin/env python3
"""After a restore, the retry of an acknowledged cross-partition command returns a different receipt.

The cut keeps the decision, but not the home's entry with the outcome. A loss under load produces such a cut by chance;
--until at the decision's time always does. With --control the restore has no --until.
"""
from __future__ import annotations

import base64
import os
import time

from restore_harness import IS_CONTROL, Environment, require, run_scenario

CLAIM = {"claim_id": "C1", "member_id": "r00/M", "provider_id": "r01/P", "service_date": "2025-01-05",
         "lines": [{"procedure_code": "TEST", "billed_cents": 100}]}
LEAF_TIME_BYTES = slice(20, 28)


def check_receipt(environment: Environment) -> tuple[bool, str]:
    original = environment.create_cluster("original").start_nodes().wait_until_ready()
    original.run_cli("module", "deploy", os.environ.get("QUORATE_CLAIMS_ARTIFACT", "examples/claims"))
    original.enroll_member("r00/M")
    original.run_command("claims/register_provider", provider_id="r01/P", bank_account="A1")
    original.create_backup()
    time.sleep(1)
    first = original.run_command("claims/submit_claim", **CLAIM)
    receipt = first["receipt"]
    status, proof = original.send_with_retry("/v1/partitions/{partition}/proofs/{leaf_index}?tree_size={tree_size}".format(**receipt))
    require(status == 200, f"the proof has status {status}, expected 200")
    seconds, nanoseconds = divmod(int.from_bytes(base64.b64decode(proof["leaf"])[LEAF_TIME_BYTES], "big"), 10**9)
    until = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{nanoseconds:09d}Z"
    time.sleep(5)
    original.kill_nodes()
    restored = environment.restore_cluster("restored", original, *([] if IS_CONTROL else ["--until", until])).start_nodes().wait_until_ready()
    status, second = restored.send_command("claims/submit_claim", CLAIM, receipt["command_id"])
    require(status in (200, 410), f"the retry has status {status}, expected 200 or 410")
    report = restored.read_report()["partitions"][receipt["partition"]]
    is_same_receipt = second.get("receipt") == receipt
    return status == 410 or is_same_receipt, (
        f"expected the same receipt or status 410, got status {status}; same receipt: {is_same_receipt}, "
        f"same result: {second.get('result') == first['result']}, void by the report: {receipt['log_index'] > report['log_index']}, "
        f"in discarded_command_ids: {receipt['command_id'] in report['discarded_command_ids']}, "
        f"claim_count: {restored.run_query('claims/get_ledger', provider_id='r01/P').get('claim_count')}")


run_scenario(check_receipt)
