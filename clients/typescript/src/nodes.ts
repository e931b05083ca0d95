import { ServerClock } from "./clock.js";
import { Connection, type HTTPResponse, type TransportFailure } from "./connection.js";

const probeTimeoutMs = 1000;
const maxClockTimeoutMs = 8000;
const probeIntervalMs = 250;
const clockLifetimeMs = 30_000;
const clockAgreementMs = 250;

export interface Node {
  readonly connection: Connection;
  /** A failed attempt lowers it, and only a probe raises it. */
  health: "ready" | "unready" | "unreachable";
  /** The performance.now() before which no probe starts. */
  nextProbeTime: number;
  /** The performance.now() of the last attempt or probe, if that has failed for a misconfiguration. */
  misconfigurationTime?: number | undefined;
}

/** Selects the node of each attempt, and samples the nodes' clocks. */
export class NodeSet {
  readonly #nodes: readonly Node[];
  readonly clock = new ServerClock();
  #nextIndex: number;
  /** Doubles while no node gives its time, so that a slow handshake cannot fail every round. */
  #clockTimeoutMs = probeTimeoutMs;
  #synchronization: Promise<string | undefined> | undefined;
  #synchronizedAt: { monotonicMs: number; wallMs: number } | undefined;

  constructor(urls: readonly string[], certificateAuthority: string | undefined) {
    if (urls.length === 0) throw new TypeError("urls is empty, expected at least one node");
    this.#nodes = [...new Set(urls)].map((url) => ({ connection: new Connection(url, certificateAuthority), health: "ready", nextProbeTime: 0 }));
    this.#nextIndex = Math.floor(Math.random() * this.#nodes.length);
  }

  /** Returns the nodes in turn, preferring one that is reachable, then one that is not in `attempted`, then one that is ready. */
  selectNode(attempted: ReadonlySet<Node>): Node {
    for (const node of this.#nodes) {
      if (node.health !== "ready" && performance.now() >= node.nextProbeTime) void this.#probeNode(node);
    }
    const reachable = preferNodes(this.#nodes, (node) => node.health !== "unreachable");
    const candidates = preferNodes(preferNodes(reachable, (node) => !attempted.has(node)), (node) => node.health === "ready");
    return candidates[this.#nextIndex++ % candidates.length]!;
  }

  /** Lets the calls that wait for a socket of node choose again, if there is a better one. */
  markUnreachable(node: Node): void {
    node.health = "unreachable";
    if (this.#nodes.some((other) => other.health !== "unreachable")) node.connection.cancelQueuedRequests();
  }

  recordOutcome(node: Node, outcome: HTTPResponse | TransportFailure): void {
    node.misconfigurationTime = "error" in outcome && outcome.isMisconfiguration ? performance.now() : undefined;
  }

  /** One misconfigured node is an outage of that node. If all are, no retry can help. */
  areAllMisconfiguredSince(startTime: number): boolean {
    return this.#nodes.every((node) => (node.misconfigurationTime ?? -1) >= startTime);
  }

  /** The wall clock reveals a suspension of the machine, during which the monotonic clock stops. */
  isClockFresh(): boolean {
    const at = this.#synchronizedAt;
    return at !== undefined && performance.now() - at.monotonicMs < clockLifetimeMs && Math.abs(Date.now() - at.wallMs) < clockLifetimeMs;
  }

  /** Samples every node's clock. Concurrent calls share one round. Returns the reason if no node gave its time. */
  synchronizeClock(): Promise<string | undefined> {
    return (this.#synchronization ??= this.#sampleClocks().finally(() => (this.#synchronization = undefined)));
  }

  close(): void {
    for (const node of this.#nodes) node.connection.close();
  }

  async #sampleClocks(): Promise<string | undefined> {
    const offsets: number[] = [];
    let failure: string | undefined;
    await new Promise<unknown>((resolve) => {
      const probes = this.#nodes.map(async (node) => {
        const sample = await this.#probeNode(node, this.#clockTimeoutMs);
        if (typeof sample === "string") return void (failure = sample);
        offsets.push(sample);
        // Once a majority agrees, the remaining samples cannot move the median far.
        if (offsets.filter((offset) => Math.abs(offset - sample) < clockAgreementMs).length > this.#nodes.length / 2) resolve(undefined);
      });
      void Promise.all(probes).then(resolve);
    });
    this.#clockTimeoutMs = offsets.length === 0 ? Math.min(2 * this.#clockTimeoutMs, maxClockTimeoutMs) : probeTimeoutMs;
    if (offsets.length === 0) return failure;
    this.clock.setOffsets(offsets);
    this.#synchronizedAt = { monotonicMs: performance.now(), wallMs: Date.now() };
    return undefined;
  }

  /** Updates node.health, and returns the node's clock offset or the reason why it has none. Transit makes the offset early, which is the safe side. */
  async #probeNode(node: Node, timeoutMs = probeTimeoutMs): Promise<number | string> {
    node.nextProbeTime = Infinity;
    const outcome = await node.connection.sendRequest({ path: "/readyz", headers: {} }, timeoutMs, true).outcome;
    this.recordOutcome(node, outcome);
    node.nextProbeTime = performance.now() + probeIntervalMs;
    node.health = "error" in outcome ? "unreachable" : outcome.status === 200 ? "ready" : "unready";
    if ("error" in outcome) return `${node.connection.url}: ${outcome.error.message}`;
    const unixMs = Number(outcome.headers["quorate-time"]);
    return unixMs > 0 && unixMs < 2 ** 48 ? unixMs - performance.now() : `${node.connection.url} sent no Quorate-Time header`;
  }
}

/** Returns the nodes that satisfy isPreferred, or all if none does. */
function preferNodes(nodes: readonly Node[], isPreferred: (node: Node) => boolean): readonly Node[] {
  const preferred = nodes.filter(isPreferred);
  return preferred.length > 0 ? preferred : nodes;
}
