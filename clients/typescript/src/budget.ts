/** The retries that may be sent before one call succeeds. */
const maxRetryBurst = 256;
/** Earns one retry without any success. */
const refillIntervalMs = 10;
/** More than one, so that the waiting calls drain at a growing rate. */
const retriesPerSuccessfulRetry = 4;

/** Each code of each partition has a budget of its own, so that its retries neither spend nor delay those of other calls. */
export class RetryBudgets {
  readonly #byKey = new Map<string | undefined, RetryBudget>();

  /** key is undefined if no node has named a partition. */
  getBudget(key: string | undefined): RetryBudget {
    if (!this.#byKey.has(key)) this.#byKey.set(key, new RetryBudget());
    return this.#byKey.get(key)!;
  }
}

/** Paces retries by successes. With backoff alone they grow with the number of calls. */
class RetryBudget {
  /** The retries that have not been earned back. */
  #spentCount = 0;
  /** In order of arrival. It is not empty only while the budget is spent. */
  readonly #waiting = new Set<() => void>();
  #refillTimer: NodeJS.Timeout | undefined;

  /** `granted` resolves once the retry may be sent. `cancel` withdraws a request that still waits. */
  requestRetry(): { granted: Promise<void>; cancel: () => void } {
    let grant!: () => void;
    const granted = new Promise<void>((resolve) => this.#waiting.add((grant = resolve)));
    this.#earnRetries(0);
    return { granted, cancel: () => void this.#waiting.delete(grant) };
  }

  recordSuccess(isRetry: boolean): void {
    if (this.#spentCount > 0) this.#earnRetries(isRetry ? retriesPerSuccessfulRetry : 1);
  }

  #earnRetries(count: number): void {
    this.#spentCount = Math.max(this.#spentCount - count, 0);
    for (const grant of this.#waiting) {
      if (this.#spentCount >= maxRetryBurst) break;
      this.#spentCount++;
      this.#waiting.delete(grant);
      grant();
    }
    if (this.#waiting.size === 0) return;
    this.#refillTimer ??= setTimeout(() => {
      this.#refillTimer = undefined;
      this.#earnRetries(1);
    }, refillIntervalMs);
  }
}
