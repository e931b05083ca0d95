"""Black-box driver for the command line and the HTTP API. Talks only to a cluster that it starts on loopback."""
from __future__ import annotations

import base64
import collections
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn

RETRYABLE_STATUSES = {0, 425, 429, 503, 504}  # 0 is a transport error.
PARTITION_COUNT = 8
BASE_PORT = int(os.environ.get("QUORATE_BASE_PORT", random.randrange(9000, 15000, 200)))  # Uses BASE_PORT - 1 to BASE_PORT + 199.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Response = tuple[int, dict[str, Any]]


def fail(message: str) -> NoReturn:
    print(message)
    sys.exit(1)


def require(condition: object, message: str) -> None:
    if not condition:
        fail(message)


def build_binary() -> str:
    if "QUORATE_BINARY" in os.environ:
        return os.environ["QUORATE_BINARY"]
    require(Path("cmd/quorate").is_dir(), "cmd/quorate does not exist")
    binary = str(Path(tempfile.gettempdir(), "repro-quorate"))
    require(subprocess.run(["go", "build", "-o", binary, "./cmd/quorate"]).returncode == 0, "go build failed")
    return binary


def create_command_id(age_seconds: float = 0) -> str:
    timestamp_ms = int((time.time() - age_seconds) * 1000)
    value = timestamp_ms << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)
    return str(uuid.UUID(int=value))


def wait_until(predicate: Callable[[], object], description: str, timeout_seconds: float = 25) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        require(time.monotonic() < deadline, f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.05)


def run_parallel(function: Callable[[Any], Any], items: Any) -> list[Any]:
    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, items))


def compute_root(proof: dict[str, Any], leaf_index: int, tree_size: int) -> str:
    """Folds an inclusion path as in RFC 9162 section 2.1.3.2."""
    digest = hashlib.sha256(b"\0" + base64.b64decode(proof["leaf"])).digest()
    last_index = tree_size - 1
    for sibling in map(bytes.fromhex, proof["inclusion_path"]):
        if leaf_index & 1 or leaf_index == last_index:
            digest = hashlib.sha256(b"\1" + sibling + digest).digest()
            while leaf_index and not leaf_index & 1:
                leaf_index, last_index = leaf_index >> 1, last_index >> 1
        else:
            digest = hashlib.sha256(b"\1" + digest + sibling).digest()
        leaf_index, last_index = leaf_index >> 1, last_index >> 1
    return digest.hex()


def create_claim(index: int) -> dict[str, Any]:
    """Returns a claim for one of 40 members; all go to one provider, so 7 in 8 are cross-partition."""
    return {
        "claim_id": f"C{index}", "member_id": get_member_id(index), "provider_id": "r00/P0",
        "service_date": "2027-01-05", "lines": [{"procedure_code": "TEST", "billed_cents": 10_000}],
    }


def get_member_id(index: int) -> str:
    return f"r{index % PARTITION_COUNT:02}/M{index % 40}"


def compute_payable_cents(claim_count: int) -> int:
    """Plan payment for claims 0..claim_count-1: deductible 15,000 cents, then 20% coinsurance."""
    counts = collections.Counter(map(get_member_id, range(claim_count)))
    return sum(max(0, count * 10_000 - 15_000) * 80 // 100 for count in counts.values())


class Cluster:
    def __init__(self, *flags: str) -> None:
        self.binary = build_binary()
        self.flags = flags
        self.directory = Path(tempfile.mkdtemp(prefix="repro-"))
        self.processes: list[subprocess.Popen[bytes]] = []
        self.stopped_ids: set[str] = set()

    def __enter__(self) -> Cluster:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            self.start_process([self.binary, "dev", "--data-dir", str(self.directory / "data"), "--partitions",
                                str(PARTITION_COUNT), "--base-port", str(BASE_PORT), *self.flags])
            self.config_path = self.directory / "data/cluster.json"
            wait_until(self.config_path.exists, "dev writes cluster.json", 90)
            self.config = json.loads(self.config_path.read_text())
            self.nodes = self.config["nodes"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, command: list[str]) -> int:
        self.processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                               start_new_session=True))
        return self.processes[-1].pid

    def kill_nodes(self, nodes: list[dict[str, Any]]) -> None:
        for node in nodes:
            self.stopped_ids.add(node["id"])
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.2)

    def start_nodes(self, nodes: list[dict[str, Any]]) -> None:
        for node in nodes:
            node["pid"] = self.start_process(node["command"])
            self.stopped_ids.discard(node["id"])

    def run_cli(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments, "--cluster", str(self.config_path)], capture_output=True, text=True)

    def deploy_probe(self, *replacements: tuple[str, str]) -> subprocess.CompletedProcess[str]:
        """Deploys probe_module.go.txt after the text replacements."""
        directory = self.directory / "probe"
        if not directory.exists():
            subprocess.run([self.binary, "module", "new", directory], check=True, capture_output=True)
        source = Path(__file__).with_name("probe_module.go.txt").read_text()
        for old_text, new_text in replacements:
            require(old_text in source, f"the probe module lacks {old_text!r}")
            source = source.replace(old_text, new_text)
        (directory / "main.go").write_text(source)
        return self.run_cli("module", "deploy", str(directory))

    def call_probe(self, name: str, **fields: Any) -> Response:
        return self.send_with_retry(f"/v1/commands/probe/{name}", {"id": "r02/A", **fields}, {"Idempotency-Key": create_command_id()})

    def send_request(self, path: str, body: Any = None, headers: dict[str, str] | None = None,
                     base_url: str | None = None) -> Response:
        base_url = base_url or random.choice([n["url"] for n in self.nodes if n["id"] not in self.stopped_ids])
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(base_url + path, data, {
            "Authorization": "Bearer " + self.config["token"], "Content-Type": "application/json", **(headers or {})})
        try:
            response = OPENER.open(request, timeout=5)
        except urllib.error.HTTPError as error:
            response = error
        except OSError:
            return 0, {}
        try:
            return response.status, json.load(response)
        except (OSError, ValueError):
            return response.status, {}

    def send_with_retry(self, path: str, body: Any = None, headers: dict[str, str] | None = None) -> Response:
        deadline = time.monotonic() + 25
        while True:
            response = self.send_request(path, body, headers)
            if response[0] not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return response
            time.sleep(0.02)

    def submit_command(self, name: str, body: Any, command_id: str | None = None) -> Response:
        return self.send_with_retry(f"/v1/commands/claims/{name}", body,
                                    {"Idempotency-Key": command_id or create_command_id()})

    def submit_claims(self, indexes: range) -> list[tuple[int, dict[str, Any]]]:
        def submit_claim(index: int) -> tuple[int, dict[str, Any]]:
            status, body = self.submit_command("submit_claim", create_claim(index))
            require(status == 200 and "result" in body, f"claim {index}: status {status}, body {body}")
            return index, body
        return run_parallel(submit_claim, indexes)

    def retry_claim(self, index: int, original: dict[str, Any]) -> Response:
        return self.submit_command("submit_claim", create_claim(index), original["receipt"]["command_id"])

    def create_accounts(self) -> None:
        responses = [self.submit_command("register_provider", {"provider_id": "r00/P0", "bank_account": "TEST-1"})]
        responses += run_parallel(lambda index: self.submit_command("enroll_member", {
            "member_id": get_member_id(index), "deductible_cents": 15_000, "coinsurance_percent": 20,
            "out_of_pocket_max_cents": 10**9, "coverage_start": "2027-01-01", "coverage_end": "2027-12-31"}), range(40))
        require(all(status == 200 and "rejection" not in body for status, body in responses), "account set-up failed")

    def get_ledger(self) -> dict[str, int]:
        status, body = self.send_with_retry("/v1/queries/claims/get_ledger", {"provider_id": "r00/P0"})
        require(status == 200, f"get_ledger: status {status}")
        return body["result"]

    def get_proof(self, receipt: dict[str, Any]) -> dict[str, Any]:
        status, proof = self.send_with_retry(
            "/v1/partitions/{partition}/proofs/{leaf_index}?tree_size={tree_size}".format(**receipt))
        require(status == 200, f"proof: status {status}")
        return proof

    def read_payments(self) -> list[dict[str, Any]]:
        lines = Path(self.config["gateway"]["call_log"]).read_text().split("\n")[:-1]
        payments = [call["body"] for call in map(json.loads, lines) if call["outcome"] == "applied"]
        require(len({payment["claim_id"] for payment in payments}) == len(payments), "a claim was paid twice")
        return payments

    def check_settlement(self, claim_count: int) -> None:
        expected_cents = compute_payable_cents(claim_count)
        ledger = self.get_ledger()
        require((ledger["claim_count"], ledger["payable_cents"]) == (claim_count, expected_cents),
                f"ledger {ledger}, expected {claim_count} claims and {expected_cents} cents")
        wait_until(lambda: self.get_ledger()["payout_settled_cents"] == expected_cents, "payouts settle", 40)
        paid_cents = sum(payment["amount_cents"] for payment in self.read_payments())
        require(paid_cents == expected_cents, f"gateway paid {paid_cents} cents, expected {expected_cents}")

    def check_retries(self, acknowledged: list[tuple[int, dict[str, Any]]]) -> None:
        for (index, original), (status, body) in zip(acknowledged, run_parallel(lambda a: self.retry_claim(*a), acknowledged)):
            require(status == 200 and (body["receipt"], body.get("result")) == (original["receipt"], original["result"]),
                    f"retry of claim {index}: status {status}, body differs from the original")

    def check_replica_roots(self, receipt: dict[str, Any]) -> None:
        path = "/v1/partitions/{partition}/root?tree_size={tree_size}".format(**receipt)
        for node in self.nodes:
            wait_until(lambda: self.send_request(path, base_url=node["url"])[1].get("audit_root") == receipt["audit_root"],
                       f"node {node['id']} reports the receipt's root")
