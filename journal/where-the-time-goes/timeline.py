#!/usr/bin/env python3
"""Prints the intervals of a trial of run.py, over all generators. Times are in ms, and latencies include those of errors.

Usage: timeline.py DIRECTORY LABEL INTERVAL_SECONDS [FIRST_SECOND LAST_SECOND]
"""
import collections
import json
import sys
from pathlib import Path


def get_percentile(histogram, percent):
    remaining = sum(histogram.values()) * percent / 100
    for bucket in sorted(histogram):
        if (remaining := remaining - histogram[bucket]) <= 0:
            return round(1.02 ** bucket)
    return 0


class Trial:
    def __init__(self, directory, label):
        self.directory = Path(directory)
        self.layout = json.loads((self.directory / "layout.json").read_text())
        fields = next(fields for fields in map(str.split, (self.directory / "trials.out").read_text().splitlines()) if fields[1] == label)
        self.start_time, self.duration = round(float(fields[2])), int(fields[3])
        self.histograms, self.receipt_counts, self.gaps, self.moves = collections.defaultdict(list), collections.Counter(), None, []
        for path in sorted(self.directory.glob(f"{label}-g*.histograms")):
            gaps, self.moves = [], []
            for kind, *fields in map(str.split, path.read_text().splitlines()):
                if kind == "latency":
                    self.histograms[int(fields[0])].append((int(fields[1]), fields[2], [tuple(map(int, field.split(":"))) for field in fields[3:]]))
                elif kind == "receipts":
                    self.receipt_counts[int(fields[0])] += int(fields[1])
                else:
                    (gaps if kind == "gap" else self.moves).append(tuple(map(int, fields)))
            self.gaps = gaps if self.gaps is None else self.intersect_gaps(gaps)

    def intersect_gaps(self, gaps):
        by_partition = collections.defaultdict(list)
        for partition, start, end in gaps:
            by_partition[partition].append((start, end))
        return [(partition, max(start, other_start), min(end, other_end)) for partition, start, end in self.gaps
                for other_start, other_end in by_partition[partition] if max(start, other_start) < min(end, other_end)]

    def merge_histograms(self, first, last):
        """Returns a histogram for each class, and one of the commands of each home partition."""
        merged = collections.defaultdict(collections.Counter)
        for second in range(first, last):
            for partition, kind, counts in self.histograms[second]:
                for key in {"read": [kind], "error": [kind, partition, "single"]}.get(kind, [kind, partition]):
                    histogram = merged[key]
                    for bucket, count in counts:
                        histogram[bucket] += count
        return merged

    def read_cores(self, host):
        """Returns the cumulative ticks of each second: the node's, the stolen and the idle ones."""
        lines = (self.directory / f"machine-{host}.out").read_text().splitlines()[:-1]
        return {int(float(fields[1])) - self.start_time: (int(fields[10]) + int(fields[11]), int(fields[9]), int(fields[5]))
                for fields in map(str.split, reversed(lines)) if fields[0] == "cpu"}


def print_intervals(trial, length, first_second=0, last_second=None):
    node_ticks, generator_ticks = ([trial.read_cores(host) for host in trial.layout[role]] for role in ("nodes", "generators"))
    print("second receipts/s single:p50,p99 cross:p50,p99 errors(max) gap(partition) moves node_cores stolen:mean,max(node),generator partition_p99:median,worst")
    for first in range(first_second, last_second or trial.duration, length):
        last = first + length
        merged = trial.merge_histograms(first, last)
        gap, gap_partition = max(((end - start, partition) for partition, start, end in trial.gaps if start < last * 1000 and end > first * 1000), default=(0, "-"))
        tails = sorted((get_percentile(histogram, 99), key) for key, histogram in merged.items() if isinstance(key, int)) or [(0, 0)]
        cores, stolen, generators = ([(ticks[last][column] - ticks[first][column]) / 100 / length if first in ticks and last in ticks else 0 for ticks in hosts]
                                     for hosts, column in ((node_ticks, 0), (node_ticks, 1), (generator_ticks, 1)))
        print(f"{first:4} {sum(trial.receipt_counts[second] for second in range(first, last)) // length:6}",
              *(f"{get_percentile(merged[kind], 50):5} {get_percentile(merged[kind], 99):5}" for kind in ("single", "cross")),
              f"{sum(merged['error'].values()):5}({get_percentile(merged['error'], 100)}) {gap:5}({gap_partition})",
              f"{sum(first * 1000 <= end < last * 1000 for _, _, end in trial.moves):3} {sum(cores):5.1f}",
              f"{sum(stolen) / len(stolen):.1f},{max(stolen):.1f}(n{stolen.index(max(stolen)) + 1}),{max(generators):.1f}",
              tails[len(tails) // 2][0], *(f"p{partition}={tail}" for tail, partition in tails[:-5:-1]))


if __name__ == "__main__":
    print_intervals(Trial(*sys.argv[1:3]), *map(int, sys.argv[3:]))
