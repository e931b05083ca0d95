"""Prints the client's latency, throughput and CPU time. Usage: benchmark.py CLUSTER_FILE, for a "quorate dev" cluster."""

import asyncio
import dataclasses
import statistics
import sys
import time
import uuid

from quorate import AsyncClient, Client, Config, load_cluster_file


def build_command(byte_count: int) -> dict[str, object]:
    lines = [{"procedure_code": "TEST", "billed_cents": 100}] * max(byte_count // 46, 1)
    return {
        "claim_id": str(uuid.uuid4()),
        "member_id": "r00/M",
        "provider_id": "r00/P",
        "service_date": "2027-01-05",
        "lines": lines,
    }


def measure_latency(client: Client, byte_count: int, call_count: int) -> None:
    durations = []
    start_cpu_time = time.process_time()
    for _ in range(call_count):
        start_time = time.perf_counter()
        client.submit("claims", "submit_claim", build_command(byte_count))
        durations.append(time.perf_counter() - start_time)
    cpu_ms = (time.process_time() - start_cpu_time) / call_count * 1000
    print(
        f"{byte_count} bytes, one at a time: median {statistics.median(durations) * 1000:.1f} ms, CPU {cpu_ms:.2f} ms a command"
    )


async def measure_throughput(config: Config, call_count: int) -> None:
    async with AsyncClient(config) as client:
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        await asyncio.gather(*(client.submit("claims", "submit_claim", build_command(200)) for _ in range(call_count)))
        cpu_ms = (time.process_time() - start_cpu_time) / call_count * 1000
        print(
            f"{call_count} at once: {call_count / (time.perf_counter() - start_time):.0f} a second, CPU {cpu_ms:.2f} ms a command"
        )


if __name__ == "__main__":
    cluster_config = dataclasses.replace(load_cluster_file(sys.argv[1]), timeout=300, overload_timeout=300)
    with Client(cluster_config) as blocking_client:
        for size, count in ((200, 300), (45_000, 100), (1_000_000, 20)):
            measure_latency(blocking_client, size, count)
    for count in (2000, 20_000):
        asyncio.run(measure_throughput(cluster_config, count))
