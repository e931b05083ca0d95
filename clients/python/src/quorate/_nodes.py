"""The health and the clocks of the nodes."""

import asyncio
import contextlib
import math
import random
import ssl
import statistics
import time
from time import monotonic

from ._config import Config
from ._connection import ConnectionPool, HTTPRequest, HTTPResponse, TransportError

_PROBE_INTERVAL = 0.25
_CLOCK_LIFETIME = 30
_CLOCK_AGREEMENT = 0.25
_CLOCK_STRAGGLER_TIMEOUT = 1


class Node:
    def __init__(self, pool: ConnectionPool) -> None:
        self.pool = pool
        # A failed attempt lowers these two, and only a probe raises them.
        self.is_reachable = self.is_ready = True
        self.next_probe_time = -math.inf
        # The time of the last attempt or probe, if that has failed for a misconfiguration.
        self.misconfiguration_time = -math.inf

    async def send_request(self, request: HTTPRequest, time_limit: float) -> HTTPResponse:
        try:
            response = await self.pool.send_request(request, time_limit)
        except TransportError as error:
            self.is_reachable = self.is_ready = False
            self.misconfiguration_time = monotonic() if error.is_misconfiguration else -math.inf
            raise
        self.misconfiguration_time = -math.inf
        return response


class NodeSet:
    """Selects the node of each attempt, and follows the median of the nodes' clocks."""

    def __init__(self, config: Config) -> None:
        tls_context = ssl.create_default_context(cadata=config.certificate_authority)
        self._nodes = [Node(ConnectionPool(url, tls_context)) for url in dict.fromkeys(config.urls)]
        self._probe_timeout = config.attempt_timeout
        self._probes: set[asyncio.Task[float | str]] = set()
        self._synchronization: asyncio.Task[str | None] | None = None
        self._clock_offset = 0.0
        self._sample_time = self._sample_wall_time = -math.inf

    def select_node(self, attempted: set[Node]) -> Node:
        """Prefers a node that is reachable, then one that is not in attempted, then one that is ready."""
        for node in self._nodes:
            if not node.is_ready and monotonic() >= node.next_probe_time:
                self._start_probe(node)
        return max(self._nodes, key=lambda node: (node.is_reachable, node not in attempted, node.is_ready, random.random()))

    def are_all_misconfigured_since(self, start_time: float) -> bool:
        """One misconfigured node is an outage of that node. If all are, no retry can help."""
        return all(node.misconfiguration_time >= start_time for node in self._nodes)

    def get_unix_time(self) -> float:
        return self._clock_offset + monotonic()

    def is_clock_fresh(self) -> bool:
        # The wall clock reveals a suspension of the machine, during which the monotonic clock stops.
        return max(monotonic() - self._sample_time, abs(time.time() - self._sample_wall_time)) < _CLOCK_LIFETIME

    async def synchronize_clock(self) -> str | None:
        """Returns the reason if no node gave its time. Concurrent calls share one round of samples."""
        if self._synchronization is None or self._synchronization.done():
            self._synchronization = asyncio.create_task(self._sample_clocks())
        return await asyncio.shield(self._synchronization)

    async def close(self) -> None:
        if self._synchronization is not None:
            await self._synchronization  # Its cancellation would reach the calls that await it.
        for probe in self._probes:
            probe.cancel()
        await asyncio.gather(*self._probes, return_exceptions=True)
        for node in self._nodes:
            node.pool.close()

    async def _sample_clocks(self) -> str | None:
        offsets: list[float] = []
        failure = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                for probe in asyncio.as_completed([self._start_probe(node) for node in self._nodes]):
                    if isinstance(sample := await probe, str):
                        failure = sample
                        continue
                    offsets.append(sample)
                    timeout.reschedule(timeout.when() or asyncio.get_running_loop().time() + _CLOCK_STRAGGLER_TIMEOUT)
                    # Once a majority agrees, the remaining samples cannot move the median far.
                    if sum(abs(offset - sample) < _CLOCK_AGREEMENT for offset in offsets) > len(self._nodes) / 2:
                        break
        if not offsets:
            return failure
        if len(offsets) % 2 == 0:
            offsets.append(time.time() - monotonic())  # The local clock only breaks a tie.
        self._clock_offset, self._sample_time, self._sample_wall_time = statistics.median(offsets), monotonic(), time.time()
        return None

    def _start_probe(self, node: Node) -> asyncio.Task[float | str]:
        node.next_probe_time = math.inf
        probe = asyncio.create_task(self._probe_node(node))
        self._probes.add(probe)
        probe.add_done_callback(self._probes.discard)
        return probe

    async def _probe_node(self, node: Node) -> float | str:
        """Returns the node's clock offset, or the reason why it has none. Transit makes it early, which is the safe side."""
        try:
            response = await node.send_request(HTTPRequest("/readyz"), self._probe_timeout)
        except TransportError as error:
            return str(error)
        finally:
            node.next_probe_time = monotonic() + _PROBE_INTERVAL
        node.is_reachable, node.is_ready = True, response.status == 200
        unix_ms = response.headers.get("quorate-time", "")
        if not unix_ms.isdecimal() or not 0 < int(unix_ms) < 1 << 47:
            return f"{node.pool.url} sent no Quorate-Time header"
        return int(unix_ms) / 1000 - monotonic()
