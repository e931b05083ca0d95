import assert from "node:assert/strict";
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { loadClusterFile, type ClientConfig } from "@nivara-health/quorate";

export const runProgram = promisify(execFile);
export const packageDirectory = resolve(import.meta.dirname, "..");
export const repositoryDirectory = resolve(packageDirectory, "../..");
/** "npm test" builds it. */
export const quorateBinary = join(repositoryDirectory, "bin/quorate");

export interface ClusterNode {
  id: string;
  url: string;
  pid: number;
}

export async function waitUntil(description: string, isSatisfied: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = Date.now() + 300_000;
  while (!(await isSatisfied())) {
    assert.ok(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(20);
  }
}

/** Returns the first of portCount free ports, below the ephemeral range and that of the Go tests. */
export async function findFreePorts(portCount: number): Promise<number> {
  for (;;) {
    const firstPort = randomInt(10_000, 12_000 - portCount);
    const servers = Array.from({ length: portCount }, (_, index) => createServer().listen(firstPort + index, "127.0.0.1"));
    const outcomes = await Promise.allSettled(servers.map((server) => once(server, "listening")));
    await Promise.all(servers.map((server) => new Promise((done) => server.close(done))));
    if (outcomes.every((outcome) => outcome.status === "fulfilled")) return firstPort;
  }
}

/** A "quorate dev" cluster of 3 node processes and 2 partitions, in a temporary directory. */
export class Cluster {
  readonly directory: string;
  readonly filePath: string;
  config!: ClientConfig;
  nodes!: ClusterNode[];
  readonly #processes: ChildProcess[] = [];

  private constructor(directory: string) {
    this.directory = directory;
    this.filePath = join(directory, "D/cluster.json");
  }

  static async startCluster(...flags: string[]): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "quorate-typescript-")));
    const basePort = String((await findFreePorts(4)) + 1);
    if (!flags.includes("--partitions")) flags.push("--partitions", "2");
    if (!flags.includes("--nodes")) flags.push("--nodes", "3");
    const dev = cluster.startProcess("dev", "--data-dir", "D", "--base-port", basePort, ...flags);
    let log = "";
    dev.stderr?.on("data", (chunk) => (log += chunk));
    await waitUntil("cluster.json exists", () => {
      assert.equal(dev.exitCode, null, `quorate dev has exited: ${log}`);
      return existsSync(cluster.filePath);
    });
    // The tests' load is bounded, but can exceed the capacity of a busy machine.
    cluster.config = { ...(await loadClusterFile(cluster.filePath)), overloadTimeoutMs: 30_000 };
    cluster.nodes = JSON.parse(await readFile(cluster.filePath, "utf8")).nodes;
    return cluster;
  }

  /** Starts a quorate process that runs until stopCluster. */
  startProcess(...commandArguments: string[]): ChildProcess {
    const child = spawn(quorateBinary, commandArguments, { cwd: this.directory, stdio: ["ignore", "ignore", "pipe"] });
    child.stderr.resume();
    this.#processes.push(child);
    // A failure outside a test skips the after hooks.
    process.once("uncaughtExceptionMonitor", () => child.kill());
    return child;
  }

  /** Runs a client command of the CLI, and returns its standard output. */
  async runCLI(...commandArguments: string[]): Promise<string> {
    return (await runProgram(quorateBinary, [...commandArguments, "--cluster", this.filePath], { cwd: this.directory })).stdout;
  }

  async findLeader(partition: number): Promise<ClusterNode> {
    const status = JSON.parse(await this.runCLI("status", "--json"));
    const leader = this.nodes.find((node) => node.id === status.partitions[partition].leader);
    assert.ok(leader, `partition ${partition} has no leader`);
    return leader;
  }

  async stopCluster(): Promise<void> {
    const running = this.#processes.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => (child.kill(), once(child, "exit"))));
    await rm(this.directory, { recursive: true });
  }
}
