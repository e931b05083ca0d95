#!/usr/bin/env python3
"""Stripes one provider on a real cluster, and checks totals, bank accounts and the fallback under load.

Usage: probe.py QUORATE DATA_DIRECTORY BASE_PORT NODE_COUNT PARTITION_COUNT RATE. It needs a build with prototype.diff.
"""
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

binary, directory, base_port, node_count, partition_count, rate = sys.argv[1:]
cluster_file = Path(directory, "cluster.json")
PROVIDER = "r00/P0-hot"


def call_handler(kind: str, handler: str, **body: object) -> tuple[dict, float]:
    """Returns the answer and its milliseconds, with retries."""
    command_id = f"{int(time.time() * 1000):012x}7{os.urandom(2).hex()[1:]}8{os.urandom(8).hex()[1:]}"
    command_id = "-".join(command_id[start:end] for start, end in [(0, 8), (8, 12), (12, 16), (16, 20), (20, 32)])
    request = urllib.request.Request(f"{cluster['nodes'][0]['url']}/v1/{kind}/claims/{handler}", json.dumps(body).encode(), {
        "Authorization": "Bearer " + cluster["token"], "Idempotency-Key": command_id, "Content-Type": "application/json"})
    start_time = time.monotonic()
    while True:
        try:
            answer = json.load(urllib.request.urlopen(request))
            assert "result" in answer, answer
            return answer, (time.monotonic() - start_time) * 1000
        except urllib.error.HTTPError as error:
            assert error.code in (429, 503, 504) and time.monotonic() - start_time < 20, error.read()
            time.sleep(0.05)


def submit_claim(claim_id: str, member_id: str) -> dict:
    return call_handler("commands", "submit_claim", claim_id=claim_id, member_id=member_id, provider_id=PROVIDER,
                        service_date=time.strftime("%Y-%m-%d"), lines=[{"procedure_code": "TEST", "billed_cents": 9000000}])[0]


def read_ledger() -> tuple[dict, float]:
    answer, milliseconds = call_handler("queries", "get_ledger", provider_id=PROVIDER)
    ledger = answer["result"]
    assert ledger["payout_issued_cents"] - ledger["overpayment_cents"] == ledger["payable_cents"], ledger
    return ledger, milliseconds


def print_times(name: str, times: list[float]) -> None:
    print(f"{name}: median {statistics.median(times):.1f} ms, greatest {max(times):.1f} ms, count {len(times)}", flush=True)


dev = subprocess.Popen([binary, "dev", "--data-dir", directory, "--base-port", base_port, "--nodes", node_count, "--replicas", node_count,
                        "--partitions", partition_count], stdout=subprocess.DEVNULL)
bench = None
try:
    while not cluster_file.exists():
        assert dev.poll() is None
        time.sleep(0.2)
    cluster = json.loads(cluster_file.read_text())
    call_handler("commands", "register_provider", provider_id=PROVIDER, bank_account="ACCT-0")
    members = [f"r{index % 64:02}/probe{index}" for index in range(4096)]
    plan = {"deductible_cents": 0, "coinsurance_percent": 0, "out_of_pocket_max_cents": 0, "coverage_start": "2020-01-01", "coverage_end": "2099-12-31"}
    subprocess.run([binary, "submit", "--cluster", cluster_file, "claims", "enroll_member", "--file", "-"], check=True, stdout=subprocess.DEVNULL, text=True,
                   input="".join(json.dumps({"member_id": member, **plan}) + "\n" for member in members))
    assert submit_claim("old", members[1])["receipt"]["partition"] == 0
    print_times("get_ledger without stripes", [read_ledger()[1] for _ in range(200)])
    bench = subprocess.Popen([binary, "bench", "--cluster", cluster_file, "--providers", "1", "--hot-provider", "1", "--shared-provider", "hot",
                              "--members", "20000", "--rate", rate, "--duration", "15s"], stdout=subprocess.PIPE, text=True)
    while read_ledger()[0]["claim_count"] < 50:
        assert bench.poll() is None
        time.sleep(0.05)
    start_time, claim_count = time.monotonic(), 0
    while submit_claim(f"wait{claim_count}", members[1])["receipt"]["partition"] == 0:
        claim_count += 1
        assert time.monotonic() - start_time < 15, "the provider was not striped"
        time.sleep(0.05)
    print(f"striped after {time.monotonic() - start_time:.1f} s")
    print_times("get_ledger under load", [read_ledger()[1] for _ in range(200)])
    print("\n".join(line for line in bench.communicate()[0].splitlines() if line.startswith(("Checks", "Throughput"))), "exit", bench.returncode)
    for index, member in enumerate(members):
        submit_claim(f"all{index}", member)
    for index in range(50):
        before = read_ledger()[0]
        receipt = submit_claim(f"read{index}", members[index * 64 + 1])["receipt"]
        assert receipt["partition"] != 0 and read_ledger()[0]["claim_count"] == before["claim_count"] + 1
    print_times("get_ledger with every region's stripes", [read_ledger()[1] for _ in range(200)])
    before = read_ledger()[0]
    reversal = call_handler("commands", "reverse_claim", claim_id="old", member_id=members[1], provider_id=PROVIDER)[0]
    assert reversal["receipt"]["partition"] == 0 and read_ledger()[0]["claim_count"] == before["claim_count"] - 1
    print(f"update_provider: {call_handler('commands', 'update_provider', provider_id=PROVIDER, bank_account='NEW')[1]:.0f} ms")
    for index in range(64):
        assert submit_claim(f"new{index}", members[index])["receipt"]["partition"] == 0
    call_handler("commands", "reverse_claim", claim_id="all2", member_id=members[2], provider_id=PROVIDER)
    assert read_ledger()[0]["claim_count"] == before["claim_count"] + 62
    time.sleep(6)
    bodies = [json.loads(line)["body"] for line in open(cluster["gateway"]["call_log"]) if '"claim_id":"new' in line]
    assert bodies and all(body["bank_account"] == "NEW" for body in bodies)
    print(f"{len(bodies)} later payouts have the new account")
finally:
    for process in (bench, dev):
        if process:
            process.terminate()
            process.wait()
