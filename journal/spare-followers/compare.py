#!/usr/bin/env python3
"""Compares the variants of variants.patch in turns of 4 s on one cluster, without stalls and then with a stalling follower.

Usage: compare.py BINARY VARIANT,... RATE ROUNDS STALLED_NODES BASE_PORT DEV_FLAG...
STALLED_NODES lists one node for each period, such as none,n2. GENERATOR_PREFIX may hold a taskset command.
"""
import collections, json, os, random, re, shutil, signal, statistics, subprocess, sys, tempfile, threading, time, urllib.request
from datetime import datetime, timezone

TURN_SECONDS, MEAN_PAUSE_SECONDS = 4, 0.015
binary, variants, rate, round_count, stalled_nodes, base_port, *dev_flags = sys.argv[1:]
os.environ["QUORATE_VARIANTS"] = variants
variants, stalled_nodes = variants.split(","), stalled_nodes.split(",")
turn_count = len(variants) * int(round_count)


def stall_process(process_id, start_time, end_time):
    time.sleep(max(0, start_time - time.time()))
    while time.time() < end_time:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(random.expovariate(1 / MEAN_PAUSE_SECONDS))
        os.kill(process_id, signal.SIGCONT)
        time.sleep(random.expovariate(1 / (2 * MEAN_PAUSE_SECONDS)))


def read_counters(config):
    counters = collections.Counter()
    for node in config["nodes"]:
        fields = open(f"/proc/{node['pid']}/stat").read().split()
        counters["cpu_micros"] += (int(fields[13]) + int(fields[14])) * 10_000
        request = urllib.request.Request(node["url"] + "/metrics", headers={"Authorization": "Bearer " + config["token"]})
        text = urllib.request.urlopen(request).read().decode()
        for name, value in re.findall(r"^quorate_(peer_sent_messages|peer_sent_bytes|peer_flushes|log_syncs)_total\S* (\S+)", text, re.MULTILINE):
            counters[name] += float(value)
    return counters


directory = tempfile.mkdtemp()
cluster = subprocess.Popen([binary, "dev", "--data-dir", directory + "/data", "--base-port", base_port, *dev_flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while not os.path.exists(config_path := directory + "/data/cluster.json"):
        time.sleep(0.2)
    time.sleep(4)
    config = json.load(open(config_path))
    start_time = (int(time.time()) + 44) // TURN_SECONDS * TURN_SECONDS
    period_seconds = turn_count * TURN_SECONDS
    for index, name in enumerate(stalled_nodes):
        for node in config["nodes"]:
            if node["id"] == name:
                threading.Thread(target=stall_process, args=(node["pid"], start_time + index * period_seconds, start_time + (index + 1) * period_seconds), daemon=True).start()
    bench = subprocess.Popen([*os.environ.get("GENERATOR_PREFIX", "").split(), binary, "bench", "--cluster", config_path, "--scenario", "timeline", "--rate", rate, "--members", str(5 * int(rate) + 5000), "--providers", "2000", "--payouts", "pause",
                              "--interval", f"{TURN_SECONDS}s", "--warmup", f"{TURN_SECONDS}s", "--duration", f"{period_seconds * len(stalled_nodes)}s",
                              "--start-at", datetime.fromtimestamp(start_time - TURN_SECONDS, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")], stdout=subprocess.PIPE, text=True)
    samples = []
    for index in range(turn_count * len(stalled_nodes) + 1):
        time.sleep(max(0, start_time + index * TURN_SECONDS - time.time()))
        samples.append(read_counters(config))
    output = bench.communicate()[0]
finally:
    cluster.terminate()
    cluster.wait()
    shutil.rmtree(directory)
rows = [[float(field) for field in line.split()[3:6]] for line in output.splitlines() if re.match(r"\d\d:\d\d:", line)]
print("exit code", bench.returncode, "; p50, single p99 (each turn), cross p99; for each claim: CPU in µs, messages, bytes, writes, syncs")
for period, name in enumerate(stalled_nodes):
    for variant in variants:
        turns = [index for index in range(period * turn_count, (period + 1) * turn_count) if variants[(start_time // TURN_SECONDS + index) % len(variants)] == variant]
        counts = [statistics.median((samples[index + 1][key] - samples[index][key]) / TURN_SECONDS / int(rate) for index in turns)
                  for key in ("cpu_micros", "peer_sent_messages", "peer_sent_bytes", "peer_flushes", "log_syncs")]
        p50, single_p99, cross_p99 = (statistics.median(rows[index][column] for index in turns) for column in range(3))
        print(f"{name} {variant}: {p50:.1f} {single_p99:.0f} ({' '.join(f'{rows[index][1]:.0f}' for index in turns)}) {cross_p99:.0f}; {counts[0]:.0f} {counts[1]:.2f} {counts[2]:.0f} {counts[3]:.2f} {counts[4]:.2f}")
