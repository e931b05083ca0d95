"""Runs the transcripts and vectors of clients/conformance."""

import asyncio
import base64
import json
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any
from urllib.request import ProxyHandler, build_opener
from uuid import UUID

from dev_cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

from quorate import AsyncClient, Config, QuorateError, Session, derive_command_id

CONFORMANCE_DIRECTORY = REPOSITORY_DIRECTORY / "clients/conformance"
OPENER = build_opener(ProxyHandler({}))


def fetch_text(url: str, body: bytes | None = None) -> str:
    with OPENER.open(url, body, timeout=120) as response:
        return str(response.read().decode())


async def play_transcript(case: dict[str, Any]) -> str:
    """Returns the violated rules."""
    limits = {name: case[f"{name}_ms"] / 1000 for name in ("timeout", "overload_timeout") if f"{name}_ms" in case}
    limits["max_in_flight"] = case.get("max_in_flight", Config.max_in_flight)
    config = Config(urls=case["urls"], token="token", certificate_authority=case["certificate_authority"], **limits)
    async with AsyncClient(config) as client:
        background = asyncio.gather(
            *(
                client.submit("claims", "submit", case["background_request"], command_id=UUID(text))
                for text in case["background_ids"]
            ),
            return_exceptions=True,
        )
        await asyncio.to_thread(fetch_text, case["control_url"] + "/ready")
        report: dict[str, str] = {}
        try:
            if case["is_query"]:
                await client.query("claims", "get", case["request"])
            else:
                command_id = UUID(case["command_id"]) if "command_id" in case else None
                report["command_id"] = (
                    await client.submit("claims", "submit", case["request"], command_id=command_id, is_batch=case["is_batch"])
                ).receipt.command_id
        except QuorateError as error:
            report = {"code": error.code, "message": error.detail, "command_id": str(error.command_id)}
    await background
    return fetch_text(case["control_url"] + "/report", json.dumps(report).encode())


def encode_token(*numbers: int) -> str:
    return base64.urlsafe_b64encode(bytes([1, *numbers])).decode().rstrip("=")


class ConformanceTest(unittest.TestCase):
    def test_transcripts(self) -> None:
        command = [BUILD_DIRECTORY / "mocknode", CONFORMANCE_DIRECTORY / "transcripts"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mock:
            assert mock.stdout is not None
            cases = json.loads(mock.stdout.readline())
            with ThreadPoolExecutor(len(cases)) as executor:
                verdicts = executor.map(lambda case: asyncio.run(asyncio.wait_for(play_transcript(case), 120)), cases)
                self.assertEqual([f"{case['name']}: {text}" for case, text in zip(cases, verdicts, strict=True) if text], [])

    def test_derived_ids_match_the_vectors(self) -> None:
        for vector in json.loads((CONFORMANCE_DIRECTORY / "derived-ids.json").read_bytes()):
            arguments = vector["key"], datetime.fromisoformat(vector["time"])
            if vector["id"]:
                self.assertEqual(str(derive_command_id(*arguments)), vector["id"])
            else:
                self.assertRaises(ValueError, derive_command_id, *arguments)
        self.assertRaisesRegex(ValueError, "time zone", derive_command_id, "key", datetime(2027, 1, 8))

    def test_session_keeps_the_greatest_index_of_four_epochs(self) -> None:
        # Each position is the difference of partition, the zigzag difference of epoch, and the index.
        session = Session(encode_token(0, 2, 9, 3, 0, 1))
        session.merge_token(encode_token(0, 2, 5, 0, 2, 1, 3, 1, 7))
        self.assertEqual(session.token, encode_token(0, 2, 9, 0, 2, 1, 3, 1, 7))
        session.merge_token(encode_token(0, 6, 3, 0, 2, 4, 0, 2, 5))
        self.assertEqual(session.token, encode_token(0, 4, 1, 0, 2, 3, 0, 2, 4, 0, 2, 5, 3, 7, 7))
        for token in ("?", "Ag", "AQ==", encode_token(0, 2), encode_token(0, 2, 128)):
            self.assertRaises(ValueError, Session, token)

    def test_unusable_settings_are_refused(self) -> None:
        for url in ("http://node.invalid", "node.invalid:7100", "https://node.invalid/v1", "https://node.invalid:71000"):
            self.assertRaises(ValueError, AsyncClient, Config(urls=[url], token="token"))
        self.assertRaisesRegex(ValueError, "token", Config, urls=["https://node.invalid"], token="token\n")
        self.assertRaisesRegex(
            ValueError, "PEM", Config, urls=["https://node.invalid"], token="t", certificate_authority="ca.pem"
        )
