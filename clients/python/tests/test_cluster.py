"""Tests on a real cluster. They run in the order of their names, and the last one kills a node."""

import asyncio
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from dev_cluster import REPOSITORY_DIRECTORY, run_cli, start_cluster

from quorate import AsyncClient, Client, CommandResponse, Config, QuorateError, Session, load_cluster_file


def build_provider(provider_id: str) -> dict[str, str]:
    return {"provider_id": provider_id, "bank_account": "021000021-1234"}


class ClusterTest(unittest.TestCase):
    directory: Path
    config: Config
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = cls.enterClassContext(start_cluster())
        # The tests' load is bounded, but can exceed the capacity of a busy machine.
        cls.config = dataclasses.replace(load_cluster_file(cls.directory / "D/cluster.json"), timeout=120, overload_timeout=120)
        cls.client = cls.enterClassContext(Client(cls.config))

    def test_manual_prints_what_its_comments_say(self) -> None:
        manual = (REPOSITORY_DIRECTORY / "docs/reference/python-client.md").read_text()
        program = "\n".join(re.findall(r"^```python\n(.*?)^```", manual, re.MULTILINE | re.DOTALL))
        (self.directory / "main.py").write_text(program)
        subprocess.run([sys.executable, "-m", "mypy", "--strict", "main.py"], cwd=self.directory, check=True)
        output = subprocess.check_output([sys.executable, "main.py"], cwd=self.directory, text=True)
        self.assertEqual(output.splitlines(), re.findall(r"print\(.*\)  # (.*)", program))
        run_cli(self.directory, "audit", "verify", "--trust-root", "D/trust-root", "proof.json")

    def test_refusals_have_the_codes_of_the_http_api(self) -> None:
        command_id = self.client.create_command_id()
        first = self.client.submit("claims", "register_provider", build_provider("r00/first"), command_id=command_id)
        self.assertEqual(self.client.find_receipt(command_id, "provider:r00/first"), first.receipt)
        for expected, command, request in [
            ("id_conflict", "register_provider", build_provider("r00/first") | {"bank_account": "other"}),
            ("invalid_request", "register_provider", {}),
            ("not_found", "../../status", {}),
            ("too_large", "register_provider", build_provider("x" * (1 << 20))),
        ]:
            with self.assertRaises(QuorateError) as raised:
                self.client.submit("claims", command, request, command_id=command_id)
            self.assertEqual((raised.exception.code, raised.exception.command_id), (expected, command_id))
        self.assertRaisesRegex(
            TypeError, "commandid", self.client.submit, "claims", "register_provider", {}, commandid=command_id
        )

    def test_wrong_settings_name_their_cause(self) -> None:
        for expected, config in [
            ("invalid_config.*certificate", dataclasses.replace(self.config, certificate_authority=None)),
            (
                "invalid_config.*https",
                dataclasses.replace(self.config, urls=[url.replace("https", "http") for url in self.config.urls]),
            ),
            ("unauthenticated", dataclasses.replace(self.config, token="wrong")),
        ]:
            with Client(config) as client, self.assertRaisesRegex(QuorateError, f"^{expected}"):
                client.submit("claims", "register_provider", build_provider("r00/refused"))

    def test_z_each_command_runs_once_although_the_leader_is_killed(self) -> None:
        leader_id = json.loads(run_cli(self.directory, "status", "--json"))["partitions"][0]["leader"]
        nodes = json.loads((self.directory / "D/cluster.json").read_bytes())["nodes"]
        provider_ids = [f"r00/failover-{index}" for index in range(600)]
        cursor = self.client.read_changes(0, origin="end").cursor
        session = Session()

        async def submit_commands() -> list[CommandResponse]:
            async with AsyncClient(dataclasses.replace(self.config, max_in_flight=32)) as client:
                tasks = [
                    asyncio.create_task(
                        client.submit("claims", "register_provider", build_provider(provider_id), session=session)
                    )
                    for provider_id in provider_ids
                ]
                await tasks[100]
                os.kill(next(node["pid"] for node in nodes if node["id"] == leader_id), signal.SIGKILL)
                return await asyncio.gather(*tasks)

        responses = asyncio.run(submit_commands())
        self.assertEqual(
            [response.rejection for response in responses if response.rejection], []
        )  # A second run is already_exists.
        read = self.client.query(
            "claims", "get_ledger", {"provider_id": provider_ids[-1]}, session=session, consistency="session"
        )
        self.assertEqual(read.result["claim_count"], 0)
        logged_ids: list[str] = []
        for page in self.client.follow_changes(0, cursor=cursor, limit=250):
            logged_ids += [record["command_id"] for record in page.records if record["kind"] == "command"]
            if page.is_caught_up:
                break
        self.assertCountEqual(logged_ids, [response.receipt.command_id for response in responses])
        exported_ids = {row["entity_id"] for page in self.client.export_rows(0, ["provider/provider"]) for row in page.rows}
        self.assertLessEqual(set(provider_ids), exported_ids)
