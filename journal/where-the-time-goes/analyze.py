#!/usr/bin/env python3
"""Prints the tables of ../where-the-time-goes.md. Usage: analyze.py DIRECTORY LABEL...

DIRECTORY holds the unpacked exports of run.py. The trials with these labels are pooled;
LABEL-g0 selects one generator of a trial. All times are in ms.
"""
import bisect
import collections
import gc
import json
import re
import statistics
import sys
from pathlib import Path

PROPOSE, RECEIVE, APPEND, SYNCED, EXECUTE_START, EXECUTE_END, ACK_SENT, DIGEST_SENT, COMMIT, RELEASE = range(10)
SEND, ACK_RECEIVED, DIGEST_RECEIVED = 16, 32, 48
PHASES = {
    "client": "Generator and client's queue", "retry": "Refusals and retries", "request": "Client to leader",
    "tick": "Wait for the tick and the apply loop", "lock": "Locks, full routes and restarts", "window": "Wait for the window",
    "append": "Proposal to append", "unsent": "Not yet sent to the deciding follower", "distance": "Distance to it and back",
    "out": "Way there, beyond the distance", "follower_loop": "Its Raft loop", "sync_wait": "Its wait for a sync to begin", "sync": "Its write and sync",
    "execute_wait": "Its wait to execute, beyond the sync", "at_commit": "Its wait for the commit, to execute",
    "execute": "Its execution, beyond the sync", "back": "Way back, beyond the distance",
    "untraced": "A follower that executed a trailing batch", "own_sync": "Leader's sync, beyond the quorum", "commit": "Commit",
    "own_execute": "Leader's execution, beyond the commit", "release": "Digest confirmation and release", "channel": "Channels between leaders",
    "reply": "Reply's batch", "response": "Leader to client"}
ROUND_TRIPS = {"ab": 25, "ac": 45, "bc": 65}
Step = collections.namedtuple("Step", "phase start end machines")
Event = collections.namedtuple("Event", "time kind machine values")
Entry = collections.namedtuple("Entry", "times item_count closed_time batches")
Command = collections.namedtuple("Command", "kind latency partition leader steps phases entries")
directory = Path(sys.argv[1])
layout = json.loads((directory / "layout.json").read_text())
nodes = [f"n{index + 1}" for index in range(len(layout["nodes"]))]
hosts = dict(zip(nodes, layout["nodes"])) | {f"g{index}": host for index, host in enumerate(layout["generators"])}
trials = {fields[1]: fields for fields in map(str.split, (directory / "trials.out").read_text().splitlines())}


def get_percentile(values, percent):
    return sorted(values)[min(int(len(values) * percent / 100), len(values) - 1)] if values else float("nan")


def get_mean(values):
    values = list(values)
    return statistics.fmean(values) if values else float("nan")


def print_table(title, header, rows):
    print(f"\n{title}\n\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        print("| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


class Machine:
    """Holds a host's counters. Its clock's offset from the first generator's is that of the fastest probe of each 10 s."""

    def __init__(self, name):
        self.name, self.probes, self.syncs, self.collections = name, {}, [], []
        lines = [line.split() for line in (directory / f"machine-{hosts[name]}.out").read_text().splitlines()[:-1]]
        for fields in lines:
            if fields[0] == "clock":
                probe, period = (int(fields[2]) / 100, int(fields[3]) / 100), int(float(fields[1]) // 10)
                self.probes[period] = min(self.probes.get(period, probe), probe)
        samples = [fields for fields in lines if fields[0] == "cpu"]
        self.times = [self.correct_time(float(fields[1]) * 1000) for fields in samples]
        self.counters = [list(map(int, fields[2:])) for fields in samples]

    def correct_time(self, instant):
        period = int(instant // 10_000)
        return instant - (self.probes.get(period) or self.probes[min(self.probes, key=lambda other: abs(other - period))])[1]

    def count_ticks(self, start, end):
        """Returns the ms between the samples around start and end, and the ms that each counter has gained."""
        first, last = max(bisect.bisect(self.times, start) - 1, 0), min(bisect.bisect(self.times, end), len(self.times) - 1)
        return self.times[last] - self.times[first], [10 * (b - a) for a, b in zip(self.counters[first], self.counters[last])]

    def get_stolen_cores(self, start, end):
        duration, ticks = self.count_ticks(start, end)
        return ticks[7] / max(duration, 1)

    def is_collecting(self, start, end):
        index = bisect.bisect(self.collections, (end,)) - 1
        return index >= 0 and self.collections[index][1] > start


def load_trace(path, machine, periods):
    first, last = periods[0][0] - 1000, periods[-1][1] + 60_000
    for line in path.read_text().splitlines():
        kind, *fields = line.replace("[", "").replace("]", "").split()
        if kind == "start":
            log = path.with_suffix(".log").read_text()
            for start, durations in re.findall(r"^gc \d+ @([\d.]+)s \d+%: ([\d.+]+) ms clock", log, re.MULTILINE):
                start = machine.correct_time(int(fields[0]) / 100 + float(start) * 1000)
                machine.collections.append((start, start + sum(map(float, durations.split("+")))))
            continue
        if len(fields) < 2 or not first < (instant := int(fields[{"sync": 0, "entry": 2}.get(kind, 1)]) / 100) < last:
            continue
        instant = machine.correct_time(instant)
        if kind == "sync":
            machine.syncs.append((instant - int(fields[1]) / 100, instant))
        elif kind == "entry":
            times = {int(slot): instant + int(offset) / 100 for slot, offset in (field.split(":") for field in fields[5:] if ":" in field)}
            batches = [(int(sender), instant + int(offset) / 100, int(closed) / 100) for sender, offset, closed in (field.split(",") for field in fields[5:] if "," in field)]
            entries[machine.name, int(fields[0]), int(fields[1])] = Entry(times, int(fields[3]), int(fields[4]) / 100, batches)
        else:
            events[fields[0]].append(Event(instant, kind, machine.name, list(map(int, fields[2:]))))


def list_confirmations(times):
    """Returns when the leader had each follower's acknowledgement and digest, earliest first."""
    return sorted((max(times[ACK_RECEIVED + node], times[DIGEST_RECEIVED + node]), node) for node in range(16)
                  if all(slot + node in times for slot in (SEND, ACK_RECEIVED, DIGEST_RECEIVED)))


def get_distance(source, target):
    zones = "".join(sorted("abc"[nodes.index(name) % 3] for name in (source, target)))
    return ROUND_TRIPS.get(zones, 0) / 2


class CriticalPath:
    """Divides the time from cursor to end into consecutive steps, so that the phases add up to the latency."""

    def __init__(self, cursor, end):
        self.cursor, self.end, self.steps, self.entries = cursor, end, [], []

    def add_step(self, phase, instant, *names):
        if (instant := min(instant, self.end)) > self.cursor:
            self.steps.append(Step(phase, self.cursor, instant, names))
            self.cursor = instant

    def add_link(self, phase, instant, source, target):
        self.add_step("distance", min(instant, self.cursor + get_distance(source, target)))
        self.add_step(phase, instant, source, target)

    def add_queue(self, leader, entry, closed_duration):
        self.add_step("window", min(self.cursor + closed_duration, entry.times[PROPOSE]), leader)
        self.add_step("tick", entry.times[PROPOSE], leader)

    def add_entry(self, leader, partition, index):
        times = entries[leader, partition, index].times
        confirmation_time, node = list_confirmations(times)[1]
        name = f"n{node}"
        self.entries.append((leader, partition, index, name))
        self.add_step("append", times[APPEND], leader)
        self.add_step("unsent", times[SEND + node], leader)
        if follower := entries.get((name, partition, index)):
            remote, syncs = follower.times, machines[name].syncs
            self.add_link("out", remote[RECEIVE], leader, name)
            self.add_step("follower_loop", remote[APPEND], name)
            for phase, instant in zip(("sync_wait", "sync"), syncs[bisect.bisect(syncs, (remote[APPEND] - 0.02,))]):
                self.add_step(phase, min(instant, remote[SYNCED]), name)
            # A follower that executes at commit sends its digest in a report, which has no DIGEST_SENT.
            is_on_append = remote.get(DIGEST_SENT, float("inf")) < confirmation_time
            for phase, slot in (("follower_loop", SYNCED), ("execute_wait" if is_on_append else "at_commit", EXECUTE_START), ("execute", EXECUTE_END),
                                ("follower_loop", ACK_SENT), ("follower_loop", DIGEST_SENT if is_on_append else ACK_SENT)):
                self.add_step(phase, min(remote.get(slot, 0), confirmation_time), name)
            self.add_link("back", confirmation_time, name, leader)
        self.add_step("untraced", confirmation_time, name)
        self.add_step("own_sync", min(times.get(SYNCED, times[COMMIT]), times[COMMIT]), leader)
        for phase, slot in (("commit", COMMIT), ("own_execute", EXECUTE_END), ("release", RELEASE)):
            self.add_step(phase, times[slot], leader)


def build_command(completion, history):
    start = machines[completion.machine].correct_time(completion.values[0] / 100)
    path = CriticalPath(start, start + completion.values[1] / 100)
    history = sorted(event for event in history if start - 2 < event.time < path.end + 2)
    last = {event.kind: event for event in history}
    generator, leader = completion.machine, last["answer"].machine
    path.add_step("client", next(event.time for event in history if event.kind == "send"), generator)
    path.add_step("retry", last["send"].time, leader)
    path.add_step("request", last["arrive"].time, generator, leader)
    path.add_step("tick", last["dispatch"].time, leader)
    path.add_step("lock", last["admit"].time, leader)
    entry = entries[leader, *last["execute"].values]
    path.add_queue(leader, entry, entry.closed_time - last["admit"].values[0] / 100)
    if "decide" in last:
        path.add_step("lock", entries[leader, *last["begin"].values].times[PROPOSE], leader)
        path.add_entry(leader, *last["begin"].values)
        decider = last["decide"].machine
        entry = entries[decider, *last["decide"].values]
        batches = [batch for batch in entry.batches if batch[0] == last["begin"].values[0]]
        if batches:
            _, arrival_time, closed_duration = next((batch for batch in batches if batch[1] > path.cursor), batches[-1])
            path.add_step("channel", arrival_time, leader, decider)
            path.add_queue(decider, entry, closed_duration)
        path.add_step("lock", entry.times[PROPOSE], decider)
        path.add_entry(decider, *last["decide"].values)
        path.add_step("channel", last["answer"].time, decider, leader)
    else:
        path.add_entry(leader, *last["execute"].values)
        path.add_step("release", last["answer"].time, leader)
    path.add_step("reply", last["reply"].time, leader)
    path.add_step("response", path.end, leader, generator)
    phases = collections.Counter()
    for step in path.steps:
        phases[step.phase] += step.end - step.start
    return Command(completion.kind, path.end - start, completion.values[2], leader, path.steps, phases, path.entries)


def list_traced_periods(label):
    """Leaves out the commands of the last 1.5 s before the trace pauses, whose events it could lack."""
    start, seconds = int(trials[label][2]), int(trials[label][3])
    if "always" in trials[label]:
        return [(start * 1000, (start + seconds) * 1000)]
    return [(max(cycle + 0.3, start) * 1000, min(cycle + 18.5, start + seconds) * 1000) for cycle in range(start // 30 * 30, start + seconds, 30) if cycle + 18.5 > start]


def select_range(selected, low_percent, high_percent):
    return sorted(selected, key=lambda command: command.latency)[int(len(selected) * low_percent / 100):int(len(selected) * high_percent / 100)]


def print_results():
    rows = []
    for label, (kind, _, start, seconds, *_) in trials.items():
        for generator in (name for name in hosts if name[0] == "g"):
            text = (directory / f"{label}-{generator}.out").read_text().strip()
            if kind == "bench" and text:
                result = json.loads(text)
                trial = result["trials"][0]
                text = "; ".join(f"{key} p50 {trial[key]['p50_ms']:.1f}, p99 {trial[key]['p99_ms']:.1f}" for key in ("single_partition", "cross_partition"))
                text += f"; {trial['receipts_per_second']:.0f}/s; errors {trial['errors']} {trial['failed_attempts']}; checks {result['checks_passed']}; by interval (* is untraced):"
                for index, row in enumerate(result["scenario"]["intervals"]):
                    is_untraced = (int(start) + 10 * index) % 30 == 20 and "always" not in trials[label]
                    text += f" {row['single_partition']['p50_ms']:.1f}/{row['single_partition']['p99_ms']:.0f}" + "*" * is_untraced
            stolen = [machines[name].get_stolen_cores(float(start) * 1000, (float(start) + int(seconds)) * 1000) for name in [generator, *nodes]]
            rows.append([label, generator, text, stolen[0], f"{min(stolen[1:]):.1f}, {get_mean(stolen[1:]):.1f}, {max(stolen[1:]):.1f}"])
    print_table("Trials", ["Trial", "Generator", "Result", "Its stolen cores", "A node's: least, mean, most"], rows)


def print_phases():
    groups = [select_range(commands[kind], *bounds) for kind in commands for bounds in ((45, 55), (99, 100))]
    rows = [[name, *(get_mean(command.phases[phase] for command in group) for group in groups)] for phase, name in PHASES.items()]
    rows += [["Total", *(get_mean(command.latency for command in group) for group in groups)], ["Commands", *map(len, groups)]]
    print_table("Mean of the commands from p45 to p55, and above p99", ["Phase", "Single", "Slowest 1%", "Cross", "Slowest 1%"], rows)
    rows = []
    for phase, name in PHASES.items():
        by_machine = collections.defaultdict(list)
        for command in commands["single"]:
            is_follower_phase = phase in ("out", "follower_loop", "sync_wait", "sync", "execute_wait", "at_commit", "execute", "back")
            by_machine[command.entries[0][3] if is_follower_phase else command.leader].append(command.phases[phase])
        tails = {machine: get_percentile(values, 99) for machine, values in by_machine.items() if len(values) >= 500} or {"none": 0.0}
        values = [command.phases[phase] for command in commands["single"]]
        rows.append([name, *(float(get_percentile(values, percent)) for percent in (50, 90, 99, 100)),
                     *(float(get_percentile(list(tails.values()), percent)) for percent in (50, 89, 100)), max(tails, key=tails.get)])
    print_table("Each phase of single commands", ["Phase", "p50", "p90", "p99", "Last", "p99 of the median machine", "90% of machines", "Last", "Which"], rows)


def print_replicas():
    durations = collections.defaultdict(list)
    for command in commands["single"]:
        leader, partition, index, follower = command.entries[0]
        times = entries[leader, partition, index].times
        for rank, (instant, _) in enumerate(list_confirmations(times)):
            durations[f"Proposal to the confirmation of follower {rank + 1}"].append(instant - times[PROPOSE])
        for role, name in (("Leader", leader), ("Deciding follower", follower)):
            if (entry := entries.get((name, partition, index))) and SYNCED in entry.times:
                durations[f"{role}: append to synced"].append(entry.times[SYNCED] - entry.times[APPEND])
                durations[f"{role}: append to executed"].append(entry.times[EXECUTE_END] - entry.times[APPEND])
                durations[f"{role}: execution"].append(entry.times[EXECUTE_END] - entry.times[EXECUTE_START])
    print_table("Steps that overlap", ["Step", "p50", "p90", "p99", "Last"],
                [[name, *(get_percentile(values, percent) for percent in (50, 90, 99, 100))] for name, values in sorted(durations.items())])


def find_cause(step):
    if step.phase in ("at_commit", "lock", "window", "retry", "unsent", "untraced"):
        return PHASES[step.phase]
    if step.phase == "channel" and get_distance(*step.machines):
        return "A channel between regions"
    stolen_cores, name = max((machines[name].get_stolen_cores(step.start, step.end), name) for name in step.machines)
    if stolen_cores >= 2:
        return "At least 2 cores stolen from a " + ("node" if name in nodes else "generator")
    return "Less stolen: " + PHASES[step.phase]


def print_causes(kind):
    """Gives each slow command to its longest step, and compares that step's machines then with themselves 3 s earlier."""
    causes = collections.defaultdict(list)
    for command in (slowest := select_range(commands[kind], 99, 100)):
        step = max((step for step in command.steps if step.machines), key=lambda step: step.end - step.start)
        causes[find_cause(step)].append(step)
    rows = []
    for cause, steps in sorted(causes.items(), key=lambda item: -len(item[1])):
        counts = collections.Counter("-".join(step.machines) for step in steps)
        rows.append([cause, 100 * len(steps) / len(slowest), get_mean(step.end - step.start for step in steps),
                     *(get_mean(max(machines[name].get_stolen_cores(step.start - shift, step.end - shift) for name in step.machines) for step in steps) for shift in (0, 3000)),
                     *(100 * get_mean(any(machines[name].is_collecting(step.start - shift, step.end - shift) for name in step.machines) for step in steps) for shift in (0, 3000)),
                     ", ".join(f"{name} {count}" for name, count in counts.most_common(4))])
    print_table(f"The longest step of the slowest 1%: {kind}", ["Cause", "%", "Mean", "Stolen cores", "3 s earlier", "In a GC cycle, %", "3 s earlier", "Machines"], rows)


def print_exposure():
    """Compares how often all commands, and the slowest 1%, had each condition."""
    def is_deferred(command):
        return command.phases["at_commit"] > 0

    def has_distant_leader(command):
        return any(nodes.index(leader) % 3 for leader, *_ in command.entries)

    def has_stolen_cores(command):
        return any(machines[name].get_stolen_cores(step.start, step.end) >= 2 for step in command.steps for name in step.machines)

    def has_unused_follower(command):
        """Reports whether the way to the quorum lost 15 ms, while the entry was not sent at once to some follower in zone a or b."""
        times = entries[command.entries[0][:3]].times
        return list_confirmations(times)[1][0] - times[APPEND] > ROUND_TRIPS["ab"] + 15 and not is_deferred(command) and any(
            (node - 1) % 3 < 2 and times.get(SEND + node, 0) > times[APPEND] + 5 for node in range(16))

    groups = [select_range(commands[kind], low_percent, 100) for kind in commands for low_percent in (0, 99)]
    conditions = (is_deferred, has_distant_leader, has_stolen_cores, has_unused_follower)
    print_table("Conditions: % of commands with each, and the p99 of the others", ["Condition", "Single", "Slowest 1%", "Cross", "Slowest 1%", "Single p99", "Cross p99"], [
        [condition.__name__, *(100 * get_mean(map(condition, group)) for group in groups),
         *(get_percentile([command.latency for command in selected if not condition(command)], 99) for selected in commands.values())] for condition in conditions])


def print_overhead():
    cores = collections.defaultdict(list)
    for kind, label, start, seconds, *always in trials.values():
        for instant in range(int(start), int(start) + int(seconds), 10) if kind == "bench" and not always else ():
            ticks = [machines[name].count_ticks(instant * 1000, instant * 1000 + 10_000) for name in nodes]
            cores[label, "untraced" if instant % 30 == 20 else "traced"].append(sum((counts[8] + counts[9]) / duration for duration, counts in ticks))
    print_table("Cores of all nodes in each 10 s", ["Trial", "Trace", "Cores"], [[*key, " ".join(f"{value:.1f}" for value in values)] for key, values in sorted(cores.items())])


def print_machines():
    slow_time, rows = collections.Counter(), []
    for command in select_range(commands["single"], 99, 100):
        for step in command.steps:
            for name in step.machines:
                slow_time[name] += (step.end - step.start) / len(step.machines)
    for name, machine in machines.items():
        ticks = [sum(column) for column in zip(*(machine.count_ticks(*period)[1] for period in periods))]
        duration = sum(end - start for start, end in periods)
        syncs = [end - start for start, end in machine.syncs if any(first <= start < last for first, last in periods)]
        latencies = [command.latency for command in commands["single"] if command.leader == name]
        cores = [ticks[8], ticks[9], ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6] - ticks[8] - ticks[9], ticks[4], ticks[7], ticks[3]]
        rows.append([name, "abc"[nodes.index(name) % 3] if name in nodes else "", 100 * len(latencies) / len(commands["single"]),
                     get_percentile(latencies, 50), get_percentile(latencies, 99), 100 * get_mean(command.entries[0][3] == name for command in commands["single"]),
                     100 * slow_time[name] / sum(slow_time.values()), *(f"{count / duration:.2f}" for count in cores),
                     get_percentile(syncs, 50), get_percentile(syncs, 99), 100 * sum(syncs) / duration])
    print_table("Machines", ["Machine", "Zone", "Leads, %", "p50", "p99", "Decides, %", "Time of the slowest 1%, %", "Cores: node", "Its system calls", "Other",
                             "Disk wait", "Stolen", "Idle", "Sync p50", "p99", "Syncing, %"], rows)


def print_partitions():
    by_partition, rows = collections.defaultdict(list), []
    for command in commands["single"]:
        by_partition[command.partition].append(command)
    ranked = sorted(by_partition.values(), key=len, reverse=True)
    slowest = {id(command) for command in select_range(commands["single"], 99, 100)}
    for name, group in [(group[0].partition, group) for group in ranked[:6]] + [("Others", [command for group in ranked[6:] for command in group])]:
        means = collections.Counter({phase: get_mean(command.phases[phase] for command in group) for phase in PHASES})
        executed = [entries[command.entries[0][:3]] for command in group]
        rows.append([name, ", ".join(leader for leader, _ in collections.Counter(command.leader for command in group).most_common(3)),
                     100 * len(group) / len(commands["single"]), *(get_percentile([command.latency for command in group], percent) for percent in (50, 99)),
                     100 * sum(id(command) in slowest for command in group) / len(slowest), get_mean(entry.item_count for entry in executed),
                     get_mean(entry.times[EXECUTE_END] - entry.times[EXECUTE_START] for entry in executed), ", ".join(f"{phase} {mean:.1f}" for phase, mean in means.most_common(5))])
    print_table("Partitions", ["Partition", "Leaders", "Commands, %", "p50", "p99", "Of the slowest 1%, %", "Items in an entry", "Its execution", "Longest phases, mean"], rows)


gc.disable()
machines = {name: Machine(name) for name in hosts}
periods = [period for label in sys.argv[2:] for period in list_traced_periods(label.partition("-")[0])]
entries, events, commands, incomplete = {}, collections.defaultdict(list), {"single": [], "cross": []}, []
for name, machine in machines.items():
    for trace_name in [name] if name in nodes else [f"{label.partition('-')[0]}-{name}" for label in sys.argv[2:] if label.partition("-")[2] in ("", name)]:
        load_trace(directory / f"{trace_name}.trace", machine, periods)
for history in events.values():
    for completion in history:
        if completion.kind in commands and any(start <= completion.values[0] / 100 < end for start, end in periods):
            try:
                commands[completion.kind].append(build_command(completion, history))
            except (KeyError, IndexError, StopIteration):
                incomplete.append(completion.values[1] / 100)

if __name__ == "__main__":
    for kind, selected in commands.items():
        print(kind, len(selected), "commands: p50, p90, p99, last", *(f"{get_percentile([command.latency for command in selected], percent):.1f}" for percent in (50, 90, 99, 100)))
    print(len(incomplete), "lack an event: p50, last", get_percentile(incomplete, 50), get_percentile(incomplete, 100))
    for print_section in (print_results, print_phases, print_replicas, lambda: print_causes("single"), lambda: print_causes("cross"),
                          print_exposure, print_overhead, print_machines, print_partitions):
        print_section()
