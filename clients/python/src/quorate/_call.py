"""The retries of one command or read. The transcripts of clients/conformance state the rules."""

import asyncio
import json
import math
import os
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from time import monotonic
from typing import TypeVar
from uuid import UUID

from ._budget import RetryBudget
from ._command_id import build_command_id
from ._config import Config
from ._connection import HTTPRequest, HTTPResponse, TransportError
from ._errors import ErrorCode, QuorateError
from ._nodes import Node, NodeSet

_INITIAL_BACKOFF = 0.01
_MAX_BACKOFF = 0.5
_MAX_ANSWER_MARGIN = 2  # The time within which a node answers.
# A partition refuses all commands until its clock passes the fence of a cold start, so an ID that is still ahead on
# arrival is past the fence. With the permitted clock skew of 250 ms, it is within the permitted lead of 1 s.
_COMMAND_ID_LEAD = 0.5
_MIN_COMMAND_ID_LEAD = 0.25

_Value = TypeVar("_Value")
_DECODING_ERRORS = (KeyError, TypeError, ValueError)


@dataclass
class _Failure:
    code: ErrorCode
    detail: str
    retry_after: float = 0
    is_excess_load: bool = False
    partition: str | None = None


class CallContext:
    """What the calls of one client share. A partition is None until a node has named it."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.is_closed = False
        self.nodes = NodeSet(config)
        self.budgets: defaultdict[tuple[ErrorCode, str | None], RetryBudget] = defaultdict(RetryBudget)
        # A call holds a slot only during an attempt, so a partition that is down cannot take those of new calls.
        # Batch requests have their own.
        self.slots: defaultdict[tuple[str | None, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(config.max_in_flight)
        )


class Call:
    """One command or read. It has at most one attempt at a time."""

    def __init__(self, context: CallContext, *, is_command: bool = False, command_id: UUID | None = None) -> None:
        self.command_id = command_id
        self._context = context
        self._nodes = context.nodes
        self._is_command = is_command
        self._is_id_generated = is_command and command_id is None
        self._start_time = monotonic()
        self._deadline = self._start_time + context.config.timeout
        # None until the first failure, and infinite after any but excess load, so that an outage only delays the call.
        self._overload_deadline: float | None = None
        self._attempted_nodes: set[Node] = set()
        self._last_failure = _Failure(ErrorCode.UNAVAILABLE, "the request was not sent")
        self._failure_count = 0
        self._may_have_executed = False
        self._budget: RetryBudget | None = None

    async def generate_command_id(self) -> UUID:
        while not self._nodes.is_clock_fresh():
            self._require_open_client()
            if (reason := await self._wait_for(self._nodes.synchronize_clock())) is not None:
                await self._record_failure(_Failure(ErrorCode.UNAVAILABLE, f"no node gave its time: {reason}"))
        return self._stamp_command_id()

    async def send_until_answered(self, request: HTTPRequest, decode: Callable[[HTTPResponse], _Value]) -> _Value:
        """Retries until a response of status 200 passes decode. Raises QuorateError."""
        is_batch = "quorate-priority" in request.headers
        # Every reader that is behind exceeds its tenant's rate, and the wait of a batch request is its back-pressure.
        if request.is_page or is_batch:
            self._overload_deadline = math.inf
        if self._is_id_generated:
            self.command_id = await self.generate_command_id()
        while True:
            slots = self._context.slots[self._last_failure.partition, is_batch]
            if slots.locked() and self._failure_count == 0:
                self._last_failure = _Failure(ErrorCode.OVERLOADED, "the client has max_in_flight unanswered requests")
            await self._wait_for(slots.acquire())
            try:
                outcome = await self._run_attempt(request, decode)
            finally:
                slots.release()
            if not isinstance(outcome, _Failure):
                if self._budget is not None:
                    self._budget.record_success()
                return outcome
            await self._record_failure(outcome)

    async def _run_attempt(self, request: HTTPRequest, decode: Callable[[HTTPResponse], _Value]) -> _Value | _Failure:
        self._require_open_client()
        node = self._nodes.select_node(self._attempted_nodes)
        if node in self._attempted_nodes:
            self._attempted_nodes.clear()
        self._attempted_nodes.add(node)
        if self._is_command:
            request.headers["quorate-renewable-id"] = "true" if self._renew_stale_id() else "false"
            request.headers["idempotency-key"] = str(self.command_id)
            request.headers["quorate-node-url"] = node.pool.url
        try:
            response = await node.send_request(request, min(self._context.config.attempt_timeout, self._deadline - monotonic()))
        except TransportError as error:
            return _Failure(ErrorCode.OUTCOME_UNKNOWN if error.may_have_arrived else ErrorCode.UNAVAILABLE, str(error))
        try:
            if response.status == 200:
                return decode(response)
            failure = _parse_problem(response)
        except _DECODING_ERRORS:
            # A proxy's status does not show whether the node has executed the request.
            failure = _Failure(ErrorCode.OUTCOME_UNKNOWN, f"{node.pool.url}: malformed response with status {response.status}")
        # A refusal describes one delivery, and a load balancer may have made an earlier one to another node.
        # A token can expire or be revoked between the two.
        is_transient = failure.code.is_retryable or failure.code in (ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN)
        self._may_have_executed |= self._is_command and is_transient and response.headers.get("quorate-direct") != "true"
        node.is_ready &= failure.code not in (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)
        return failure

    def _require_open_client(self) -> None:
        if self._context.is_closed:
            raise self._create_error(" (the client is closed)")

    def _stamp_command_id(self) -> UUID:
        return build_command_id(int((self._nodes.get_unix_time() + _COMMAND_ID_LEAD) * 1000), os.urandom(10))

    def _renew_stale_id(self) -> bool:
        """Returns whether the ID is renewable. A cold start makes earlier IDs too_old, so a refused command takes a new one."""
        if not self._is_id_generated or self._may_have_executed or self.command_id is None:
            return False
        lead = (self.command_id.int >> 80) / 1000 - self._nodes.get_unix_time()
        # After clock_skew the leader's clock is behind, and must catch up with one ID.
        if lead < _MIN_COMMAND_ID_LEAD and self._last_failure.code != ErrorCode.CLOCK_SKEW:
            self.command_id = self._stamp_command_id()
        return True

    async def _record_failure(self, failure: _Failure) -> None:
        """Waits until the next attempt is due, or raises QuorateError if there is none."""
        self._may_have_executed |= self._is_command and failure.code == ErrorCode.OUTCOME_UNKNOWN
        if not self._may_have_executed and self._nodes.are_all_misconfigured_since(self._start_time):
            detail = f"nothing was executed; check urls and certificate_authority: {failure.detail}"
            failure = _Failure(ErrorCode.INVALID_CONFIG, detail)
        self._last_failure = failure
        if not failure.code.is_retryable:
            raise self._create_error()
        if not failure.is_excess_load or self._may_have_executed:
            self._overload_deadline = math.inf
        elif self._overload_deadline is None:
            self._overload_deadline = monotonic() + self._context.config.overload_timeout
        backoff = min(_INITIAL_BACKOFF * 2 ** min(self._failure_count, 10), _MAX_BACKOFF) * random.uniform(0.5, 1)
        delay = failure.retry_after * random.uniform(1, 1.25) + backoff
        self._failure_count += 1
        if monotonic() + delay > self._overload_deadline:
            raise self._create_error()
        self._budget = self._context.budgets[failure.code, failure.partition]
        await self._wait_for(asyncio.sleep(delay))
        self._require_open_client()
        await self._wait_for(self._budget.acquire_retry())

    async def _wait_for(self, pending: Awaitable[_Value]) -> _Value:
        """Bounds a wait between attempts. A command that never ran ends early: a timeout would make its outcome unknown."""
        timeout = self._context.config.timeout
        margin = min(timeout / 4, _MAX_ANSWER_MARGIN) if self._is_command and not self._may_have_executed else 0
        try:
            async with asyncio.timeout(min(self._deadline - margin, self._overload_deadline or math.inf) - monotonic()):
                return await pending
        except TimeoutError:
            raise self._create_error(" (the call has timed out)") from None

    def _create_error(self, suffix: str = "") -> QuorateError:
        """Never reports a command as not executed if any attempt may have been."""
        code, detail = self._last_failure.code, self._last_failure.detail
        if not self._is_command and code == ErrorCode.OUTCOME_UNKNOWN:
            code = ErrorCode.UNAVAILABLE
        elif self._may_have_executed and code not in (ErrorCode.OUTCOME_UNKNOWN, ErrorCode.TOO_OLD, ErrorCode.ID_CONFLICT):
            code, detail = ErrorCode.OUTCOME_UNKNOWN, f"an attempt may have been executed; last failure: {code}: {detail}"
        return QuorateError(code, detail + suffix, self.command_id)


def _parse_problem(response: HTTPResponse) -> _Failure:
    problem = json.loads(response.body)
    if problem["status"] != response.status:
        raise ValueError("the problem document has another status than its response")
    code = ErrorCode(problem["code"])
    retry_after = response.headers.get("retry-after", "")
    return _Failure(
        code,
        str(problem.get("detail")),
        retry_after=float(retry_after) if retry_after.isdecimal() else 0,
        is_excess_load=code == ErrorCode.OVERLOADED and response.headers.get("quorate-excess-load") == "true",
        partition=response.headers.get("quorate-partition"),
    )
