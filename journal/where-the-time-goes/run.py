#!/usr/bin/env python3
"""Runs one host's part of the trials of ../where-the-time-goes.md, from the repository's root.

$BUILD_DIRECTORY must hold quorate and its claims.module, and its parent floor, histograms and weed.gz (SeaweedFS). After `create`, copy
them to every host, and run the same steps on all of them at once. Nothing is authenticated but the nodes, so use a private network.

    run.py create BASE_PORT PARTITIONS NODE_HOSTS ARCHIVE_HOSTS GENERATOR_HOSTS STUB_HOST [DEDUP_RETENTION]    (hosts of zones a, b, c in turn)
    run.py HOST DATA_DIRECTORY OUTPUT_DIRECTORY STEP...

A step is start, floor:LABEL:RATE:SECONDS, bench:LABEL:RATE:SECONDS:MEMBERS[:always], profile,
gateway:up|down, export or stop. Each start needs a DATA_DIRECTORY with a new name.
"""
import datetime
import gzip
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

BIN = Path(os.environ.get("BUILD_DIRECTORY", "bin/new")).resolve()
QUORATE, CLUSTER_FILE = BIN / "quorate", BIN / "cluster/cluster.json"
CREDENTIALS = {"access_key_id": "benchmark", "secret_access_key": "benchmark"}
# These are offsets from the base port. An archive has eight ports, of which the first serves S3.
CLOCK_PORT, STUB_PORT, NODE_PORT, FLOOR_PORT, ARCHIVE_PORT = 0, 1, 10, 30, 50
SETUP_SECONDS, WARMUP_SECONDS, TIMEOUT_SECONDS = 25, 10, 300


def create_cluster(base_port, partition_count, nodes, archives, generators, stub, dedup_retention="3m"):
    layout = {"port": int(base_port), "partitions": int(partition_count), "nodes": nodes.split(","),
              "archives": archives.split(","), "generators": generators.split(","), "stub": stub}
    port = layout["port"]
    locations = [{"url": f"s3://audit/quorate?region=us-east-1&endpoint=http://{host}:{port + ARCHIVE_PORT + 8 * index}",
                  "zone": "abc"[index], **CREDENTIALS} for index, host in enumerate(layout["archives"])]
    stub_url = f"http://{stub}:{port + STUB_PORT}/v1"
    specification = {
        "partitions": layout["partitions"], "dedup_retention": dedup_retention,
        "nodes": [{"url": f"https://{host}:{port + NODE_PORT + index}", "zone": "abc"[index % 3]} for index, host in enumerate(layout["nodes"])],
        "archive": {**locations[0], "key_file": "archive-keys", "other_locations": locations[1:]},
        "gateways": [{"name": "bank", "url": f"{stub_url}/payouts", "bulk_url": f"{stub_url}/payouts/bulk", "lookup_url": f"{stub_url}/payouts",
                      "list_url": f"{stub_url}/payments", "allow_plain_http": True, "key_retention": "24h", "request_timeout": "10s",
                      "requests_per_second": 200_000, "max_concurrency": 16_384}]}
    if b"allow-plain-http" not in subprocess.check_output([QUORATE, "cluster", "create", "--help"]):
        del specification["gateways"][0]["allow_plain_http"]
    (BIN / "layout.json").write_text(json.dumps(layout))
    (BIN / "specification.json").write_text(json.dumps(specification))
    shutil.rmtree(BIN / "cluster", ignore_errors=True)
    subprocess.run([QUORATE, "cluster", "create", BIN / "cluster", "--config", BIN / "specification.json"], check=True, stdout=subprocess.DEVNULL)


def retry_call(call):
    deadline = time.time() + 90
    while True:
        try:
            return call()
        except (OSError, subprocess.CalledProcessError):
            if time.time() > deadline:
                raise
            time.sleep(0.5)


class Host:
    def __init__(self, name, data_directory, output_directory):
        self.name, self.data, self.output = name, Path(data_directory), Path(output_directory)
        self.layout = json.loads((BIN / "layout.json").read_text())
        self.port, self.logs = self.layout["port"], self.data / "logs"
        self.clock_address = (socket.gethostbyname(self.layout["generators"][0]), self.port + CLOCK_PORT)
        self.is_first_generator = name == self.layout["generators"][0]
        self.listen_host = name if name == "127.0.0.1" else "0.0.0.0"
        self.logs.mkdir(parents=True, exist_ok=True)

    def list_indexes(self, role):
        return [index for index, host in enumerate(self.layout[role]) if host == self.name]

    def start_process(self, label, *command, **environment):
        return subprocess.Popen([str(part) for part in command], env=os.environ | environment, start_new_session=True, stdin=subprocess.DEVNULL,
                                stdout=open(self.logs / f"{label}.out", "a"), stderr=open(self.logs / f"{label}.log", "a"))

    def start_daemon(self, label, *command, **environment):
        (self.data / f"{label}.pid").write_text(str(self.start_process(label, *command, **environment).pid))

    def serve_clock(self):
        """Answers "HOST LABEL" with the time, and with the time at which the last host reached the barrier LABEL, or 0."""
        server, arrivals = socket.socket(type=socket.SOCK_DGRAM), {}
        server.bind((self.listen_host, self.port + CLOCK_PORT))
        host_count = len({*self.layout["nodes"], *self.layout["archives"], *self.layout["generators"], self.layout["stub"]})
        while True:
            message, address = server.recvfrom(200)
            now, (host, label) = time.time(), message.split()
            times = arrivals.setdefault(label, {})
            times.setdefault(host, now)
            server.sendto(f"{now} {max(times.values()) if len(times) == host_count else 0}".encode(), address)

    def query_clock(self, label):
        with socket.socket(type=socket.SOCK_DGRAM) as connection:
            connection.settimeout(0.5)
            try:
                send_time = time.time()
                connection.sendto(f"{self.name} {self.data.name}/{label}".encode(), self.clock_address)
                reply = connection.recv(200)
                return send_time, time.time(), *map(float, reply.split())
            except OSError:
                return None

    def wait_for_hosts(self, label):
        deadline = time.time() + TIMEOUT_SECONDS
        while time.time() < deadline:
            if (reply := self.query_clock(label)) and reply[3]:
                return reply[3]
            time.sleep(0.5)
        sys.exit(f"not every host reached {label} within {TIMEOUT_SECONDS} s")

    def probe_clock(self):
        while True:
            time.sleep(0.2)
            if reply := self.query_clock("clock"):
                sys.stdout.write(f"clock {reply[0]:.1f} {(reply[1] - reply[0]) * 1e5:.0f} {((reply[0] + reply[1]) / 2 - reply[2]) * 1e5:.0f}\n")

    def run_sample(self):
        """Prints, every 50 ms, the machine's CPU ticks, the first node's, and the steal ticks of each CPU."""
        threading.Thread(target=self.probe_clock, daemon=True).start()
        if self.is_first_generator:
            threading.Thread(target=self.serve_clock, daemon=True).start()
        while True:
            time.sleep(0.05 - time.time() % 0.05)
            lines = [line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu")]
            process_ticks = ["0", "0"]
            for index in self.list_indexes("nodes")[:1]:
                if process_id := (path := self.data / f"n{index + 1}.pid").exists() and path.read_text():
                    process_ticks = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13]
            sys.stdout.write(" ".join(["cpu", f"{time.time():.3f}", *lines[0][1:9], *process_ticks, *(line[8] for line in lines[1:])]) + "\n")
            sys.stdout.flush()

    def start_archive(self, index):
        directory, port = self.data / f"archive{index}", self.port + ARCHIVE_PORT + 8 * index
        directory.mkdir()
        subprocess.run(f"gunzip < '{BIN.parent}/weed.gz' > weed && chmod +x weed", shell=True, check=True, cwd=directory)
        (directory / "identities.json").write_text(json.dumps({"identities": [
            {"name": "anonymous", "actions": ["Admin"]},
            {"name": "benchmark", "credentials": [{"accessKey": "benchmark", "secretKey": "benchmark"}], "actions": ["Admin"]}]}))
        flags = [f"{service}.port{suffix}" for service in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")]
        self.start_daemon(f"archive{index}", directory / "weed", "-logtostderr", "server", f"-dir={directory}", "-ip=127.0.0.1", f"-ip.bind={self.listen_host}",
                          "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-s3", "-s3.port.iceberg=0",
                          f"-s3.config={directory}/identities.json", *(f"-{flag}={port + offset}" for offset, flag in enumerate(flags)))
        for path, body in (("audit", b""), ("audit/ready", b"1")):
            retry_call(lambda: urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/{path}", body, method="PUT"), timeout=10))

    def start_sampler(self):
        if not (self.data / f"machine-{self.name}.pid").exists():
            self.start_daemon(f"machine-{self.name}", sys.executable, __file__, self.name, self.data, self.output, "sample")

    def run_start(self):
        self.start_sampler()
        if self.name == self.layout["stub"]:
            self.start_daemon("stub", QUORATE, "gateway-stub", "--data-dir", self.data / "stub", "--listen", f"{self.listen_host}:{self.port + STUB_PORT}")
        for index in self.list_indexes("archives"):
            self.start_archive(index)
        self.wait_for_hosts("archives")
        shutil.copytree(BIN / "cluster", self.data / "cluster")
        for index in self.list_indexes("nodes"):
            path = self.data / f"cluster/n{index + 1}.json"
            path.write_text(json.dumps(json.loads(path.read_text()) | {"enable_profiling": True}))
            self.start_daemon(f"n{index + 1}", QUORATE, "node", "--config", path, QUORATE_PHASE_TRACE=str(self.logs / f"n{index + 1}.trace"), GODEBUG="gctrace=1")
            self.start_daemon(f"observer{index + 1}", sys.executable, __file__, self.name, self.data, self.output, f"observe:{index}")
        self.wait_for_hosts("nodes")
        if self.is_first_generator:
            time.sleep(3)
            for command in (["cluster", "bootstrap"], ["module", "deploy", BIN / "claims.module"], ["status"]):
                retry_call(lambda: subprocess.run([QUORATE, *command, "--cluster", CLUSTER_FILE], check=True, stdout=open(self.logs / "start.out", "a")))

    def run_floor(self, label, rate, seconds):
        addresses = ",".join(f"{host}:{self.port + FLOOR_PORT + index}" for index, host in enumerate(self.layout["nodes"]))
        flags, nodes = ["--nodes", addresses, "--zones", 3, "--groups", self.layout["partitions"]], []
        self.start_sampler()
        self.wait_for_hosts(f"{label}-ready")
        for index in self.list_indexes("nodes"):
            (directory := self.data / f"floor{index}").mkdir(exist_ok=True)
            nodes.append(self.start_process(f"floor{index}", BIN.parent / "floor", "node", *flags, "--index", index, "--data-dir", directory, "--window", 64, "--slot", "1ms"))
        try:
            time.sleep(2)
            loads = {f"{label}-g{index}": self.start_process(f"{label}-g{index}", BIN.parent / "floor", "load", *flags, "--duration", f"{seconds}s",
                                                             "--rate", int(rate) // len(self.layout["generators"])) for index in self.list_indexes("generators")}
            for name, load in loads.items():
                print(name, load.wait(), (self.logs / f"{name}.out").read_text(), (self.logs / f"{name}.log").read_text()[-300:], end="", flush=True)
            end_time = self.wait_for_hosts(f"{label}-done")
            self.record_trial("floor", label, end_time - int(seconds), seconds)
        finally:
            for index, node in zip(self.list_indexes("nodes"), nodes):
                node.kill()
                node.wait()
                shutil.rmtree(self.data / f"floor{index}")

    def record_trial(self, *fields):
        if self.is_first_generator:
            print(*fields, file=open(self.logs / "trials.out", "a"))

    def read_node(self, index, path):
        request = urllib.request.Request(f"https://{self.name}:{self.port + NODE_PORT + index}/{path}",
                                         headers={"Authorization": "Bearer " + json.loads(CLUSTER_FILE.read_text())["token"]})
        try:
            return urllib.request.urlopen(request, timeout=20, context=ssl.create_default_context(cafile=BIN / "cluster/tls/ca.pem")).read()
        except OSError as error:
            print(f"read {path} of n{index + 1}: {error}", file=sys.stderr)
            time.sleep(1)
            return b""

    def run_profile(self):
        for index in self.list_indexes("nodes"):
            self.start_daemon(f"profiler{index + 1}", sys.executable, __file__, self.name, self.data, self.output, f"save_profiles:{index}")

    def run_save_profiles(self, index):
        """Saves a goroutine dump and a CPU profile for each 10 s."""
        while True:
            path = self.logs / f"n{int(index) + 1}-{round(time.time())}"
            path.with_suffix(".goroutines").write_bytes(self.read_node(int(index), "debug/pprof/goroutine?debug=1"))
            if profile := self.read_node(int(index), f"debug/pprof/profile?seconds={10 - round(time.time()) % 10}"):
                path.with_suffix(".prof").write_bytes(gzip.decompress(profile))

    def run_observe(self, index):
        """Prints the node's series that have changed, every 2 s."""
        previous_lines = set()
        while True:
            time.sleep(2 - time.time() % 2)
            now, text = time.time(), self.read_node(int(index), "metrics").decode()
            if lines := {line for line in text.splitlines() if line[0] != "#" and "_bucket{" not in line}:
                removed = {line.rpartition(" ")[0] for line in previous_lines} - {line.rpartition(" ")[0] for line in lines}
                print(f"time {now:.0f}", *sorted(lines - previous_lines), *(f"{series} nan" for series in removed), sep="\n", flush=True)
                previous_lines = lines

    def run_gateway(self, state):
        urllib.request.urlopen(f"http://{self.layout['stub']}:{self.port + STUB_PORT}/control", json.dumps({"down": state == "down"}).encode(), timeout=10)

    def offer_load(self, label, rate, seconds, member_count, always, flags):
        """Offers rate commands a second, and 5% strong reads beside them. flags maps a generator's name to its further flags."""
        for name in [f"n{index + 1}" for index in self.list_indexes("nodes")] + list(flags):
            (path := self.logs / f"{name}.trace.always").touch()
            if not always:
                path.unlink()
        generators = {name: self.start_process(
            name, QUORATE, "bench", "--cluster", CLUSTER_FILE, "--call-log", f"http://{self.layout['stub']}:{self.port + STUB_PORT}/calls",
            "--rate", round(int(rate) / 0.95 / len(self.layout["generators"])), "--reads", 0.05, "--members", member_count,
            "--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--json", *flags[name],
            QUORATE_PHASE_TRACE=str(self.logs / f"{name}.trace")) for name in flags}
        for name, generator in generators.items():
            print(name, generator.wait(), (self.logs / f"{name}.log").read_text()[-900:], flush=True)

    def run_bench(self, label, rate, seconds, member_count, always=""):
        start_time = int(self.wait_for_hosts(f"{label}-ready")) + SETUP_SECONDS
        self.record_trial("bench", label, start_time + WARMUP_SECONDS, seconds, always)
        names = [f"{label}-g{index}" for index in self.list_indexes("generators")]
        flags = ["--scenario", "timeline", "--interval", "10s", "--start-at", datetime.datetime.fromtimestamp(start_time, datetime.UTC).isoformat()]
        self.offer_load(label, rate, seconds, member_count, always, {name: [*flags, "--record", self.data / f"{name}.record"] for name in names})
        for name in names:
            subprocess.run(BIN.parent / "histograms", stdin=open(self.data / f"{name}.record"), stdout=open(self.logs / f"{name}.histograms", "w"))
        time.sleep(max(0, start_time + WARMUP_SECONDS + int(seconds) - time.time()))
        self.wait_for_hosts(f"{label}-done")

    def run_export(self):
        self.output.mkdir(parents=True, exist_ok=True)
        shutil.copy(BIN / "layout.json", self.logs)
        subprocess.run(f"tar -C '{self.logs}' --exclude='archive*' -c . | xz -T0 -3 --block-size=4MiB > '{self.output}/{self.data.name}-{self.name}.tar.xz'", shell=True, check=True)
        print((self.output / f"{self.data.name}-{self.name}.tar.xz").stat().st_size, "bytes")

    def run_stop(self):
        time.sleep(1)  # The other hosts may still be reading the last barrier.
        for path in self.data.glob("*.pid"):
            try:
                os.kill(int(path.read_text()), signal.SIGKILL)
            except ProcessLookupError:
                print(path.stem, "had exited")
            path.unlink()


if __name__ == "__main__":
    if sys.argv[1] == "create":
        create_cluster(*sys.argv[2:])
    else:
        this_host = Host(*sys.argv[1:4])
        for step in sys.argv[4:]:
            step_name, *step_arguments = step.split(":")
            getattr(this_host, "run_" + step_name)(*step_arguments)
