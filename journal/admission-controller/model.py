"""Runs the control law of journal/admission-controller.md against one first-in, first-out processor. Times are in ms."""

import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

REAL_TIME, BATCH = 0, 1
TARGET_DELAYS = (100, 25)
MIN_LIMITS, MAX_LIMIT = (128, 8), 16_384
PERIOD = 100
BURST_WAIT, STANDING_WAIT, STANDING_TIME = 400, 50, 1_000
WARMUP, DURATION = 5_000, 20_000


@dataclass
class WorkClass:
    limit: float
    queue: deque[int] = field(default_factory=deque)
    last_empty_time: int = 0
    in_flight_count: int = 0
    peak_count: int = 0
    refused_count: int = 0
    latencies: list[int] = field(default_factory=list)


def update_limits(classes: list[WorkClass], delays: list[int]) -> None:
    """Scales each limit by its target over the median queueing delay. A limit that is less than half used does not grow."""
    delay = sorted(delays)[len(delays) // 2] + 1
    for index, work in enumerate(classes):
        ratio = min(max(TARGET_DELAYS[index] / delay, 0.5), 2)
        if ratio < 1 or work.peak_count >= work.limit / 2:
            work.limit = min(max(work.limit * (1 + (ratio - 1) / 4), MIN_LIMITS[index]), MAX_LIMIT)
        work.peak_count = 0


def run_scenario(name: str, rates: tuple[float, float], round_trip: int, get_capacity: Callable[[int], float] = lambda _: 10) -> None:
    """Rates and the capacity are commands per ms. The load begins at once, and the first WARMUP ms are not reported."""
    generator, classes = random.Random(1), [WorkClass(2_048), WorkClass(MIN_LIMITS[BATCH])]
    processor: deque[tuple[int, int, int]] = deque()
    network: deque[tuple[int, int, int, int]] = deque()
    delays: list[int] = []
    credit = capacity_sum = 0.0
    for now in range(WARMUP + DURATION):
        for index, work in enumerate(classes):
            work.queue.extend([now] * round(generator.gauss(rates[index], rates[index] ** 0.5)))
            while work.queue and work.in_flight_count < work.limit:
                processor.append((index, work.queue.popleft(), now))
                work.in_flight_count += 1
            work.peak_count = max(work.peak_count, work.in_flight_count)
            if not work.queue:
                work.last_empty_time = now
            max_wait = STANDING_WAIT if now - work.last_empty_time > STANDING_TIME else BURST_WAIT
            while work.queue and now - work.queue[0] > max_wait:
                work.queue.popleft()
                work.refused_count += now >= WARMUP
        credit = credit % 1 + get_capacity(now)
        capacity_sum += get_capacity(now) * (now >= WARMUP)
        for _ in range(min(int(credit), len(processor))):
            network.append((now + round_trip, *processor.popleft()))
        while network and network[0][0] <= now:
            _, index, arrival_time, admission_time = network.popleft()
            classes[index].in_flight_count -= 1
            delays.append(now - admission_time - round_trip)
            if now >= WARMUP:
                classes[index].latencies.append(now - arrival_time)
        if now % PERIOD == 0 and delays:
            update_limits(classes, delays)
            delays.clear()
    latencies = sorted(classes[REAL_TIME].latencies)
    refused_share = classes[REAL_TIME].refused_count / (rates[REAL_TIME] * DURATION)
    used_share = sum(len(work.latencies) for work in classes) / capacity_sum
    print(f"| {name} | {used_share:.0%} | {refused_share:.1%} | {latencies[len(latencies) * 99 // 100]} |")


run_scenario("80% of the capacity", (8, 0), 1)
run_scenario("80%, with a stall of 300 ms every 5 s", (8, 0), 1, lambda now: 10 * (now % 5_000 >= 300))
run_scenario("80%, with a round trip of 130 ms", (8, 0), 130)
run_scenario("200%", (20, 0), 1)
run_scenario("200%, with a round trip of 130 ms", (20, 0), 130)
run_scenario("80%, and then half of the capacity is lost", (8, 0), 25, lambda now: 10 if now < 10_000 else 5)
run_scenario("20% beside a batch backlog", (2, 50), 25)
run_scenario("20% beside a batch backlog, with a round trip of 130 ms", (2, 50), 130)
run_scenario("90% beside a batch backlog", (9, 50), 25)
