/** The time in which a queue drains at 90% of the capacity, as a multiple of the outage's duration. */
const drainDurationFactor = 10;

/**
 * The calls of an outage compete with those that begin after it. That wait is not excess load, so it extends overloadTimeoutMs.
 * The extension shrinks as the queue would. A partition is undefined if no node has named one, and then stands for all.
 */
export class OutageTracker {
  readonly #lastSuccessMs = new Map<number | undefined, number>();
  readonly #drainEndMs = new Map<number | undefined, number>();

  recordSuccess(partition: number | undefined): void {
    this.#lastSuccessMs.set(partition, performance.now()).set(undefined, performance.now());
  }

  /** A saturated partition fails some attempts too, but succeeds between them. */
  recordFailure(partition: number | undefined, callStartMs: number): void {
    const durationMs = performance.now() - Math.max(callStartMs, this.#lastSuccessMs.get(partition) ?? 0);
    this.#drainEndMs.set(partition, Math.max(this.#drainEndMs.get(partition) ?? 0, performance.now() + drainDurationFactor * durationMs));
  }

  /** Returns the wait for capacity that outages can explain. */
  getQueueDelayMs(partition: number | undefined): number {
    const drainEndMs = Math.max(this.#drainEndMs.get(partition) ?? 0, this.#drainEndMs.get(undefined) ?? 0);
    return Math.max(drainEndMs - performance.now(), 0) / drainDurationFactor;
  }
}
