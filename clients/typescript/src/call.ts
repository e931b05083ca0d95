import type { RetryBudgets } from "./budget.js";
import { maxLimit } from "./config.js";
import type { HTTPRequest, HTTPResponse } from "./connection.js";
import { isErrorCode, isRetryableCode, QuorateError, type ErrorCode } from "./errors.js";
import { isObject, parseJSON } from "./json.js";
import type { Node, NodeSet } from "./nodes.js";
import type { OutageTracker } from "./outages.js";
import type { Slots } from "./slots.js";

const initialBackoffMs = 10;
const maxBackoffMs = 500;
/** The time within which a node answers. */
const maxAnswerMarginMs = 2000;

interface Failure {
  code: ErrorCode;
  detail: string;
  retryAfterMs?: number;
  isExcessLoad?: boolean;
}

/** What the calls of one client share. */
export interface CallContext {
  nodes: NodeSet;
  budgets: RetryBudgets;
  outages: OutageTracker;
  slots: Slots<Call>;
  attemptTimeoutMs: number;
  overloadTimeoutMs: number;
}

/** One command or read with its retries. It has at most one attempt at a time. */
export class Call {
  /** Set before the first attempt of a command. */
  commandId: string | undefined;
  /** True if no earlier call has sent commandId, so that this one may replace it. */
  isIdRenewable = false;
  /** Defers the timeout of the call to the end of the current attempt. */
  isDownloading = false;
  /** Exempts the call from overloadTimeoutMs. */
  isPaced = false;
  readonly #nodes: NodeSet;
  readonly #context: CallContext;
  readonly #startMs = performance.now();
  /** The home partition, once a node has named it. */
  #partition: number | undefined;
  /** The code and the partition of the last failure, if a node has named a partition. */
  #budgetKey: string | undefined;
  /** Set by the first failure. Infinity after any but excess load, so that an outage only delays the call. */
  #overloadDeadlineMs: number | undefined;
  #failureCount = 0;
  #lastFailure: Failure = { code: "unavailable", detail: "no response" };
  #mayHaveExecuted = false;
  #cancellation: Error | undefined;
  #timeout: NodeJS.Timeout | undefined;
  /** Set when the answer margin begins. */
  #timeoutError: Error | undefined;
  #isAttemptInFlight = false;
  #interruptWait: ((reason: Error) => void) | undefined;

  constructor(context: CallContext) {
    this.#context = context;
    this.#nodes = context.nodes;
  }

  cancel(reason: Error): void {
    this.#cancellation ??= reason;
    this.#interruptWait?.(reason);
  }

  /** Cancels the call after timeoutMs, whose last quarter, at most maxAnswerMarginMs, is the answer margin. */
  startTimeout(timeoutMs: number): void {
    const marginMs = Math.min(Math.floor(timeoutMs / 4), maxAnswerMarginMs);
    this.#timeout = setTimeout(() => {
      const error = (this.#timeoutError = new Error(`call timed out after ${timeoutMs} ms`));
      this.#timeout = setTimeout(() => (this.isDownloading ? (this.#cancellation ??= error) : this.cancel(error)), marginMs);
      this.#cancelRefusedCommandInMargin();
    }, timeoutMs - marginMs);
  }

  stopTimeout(): void {
    clearTimeout(this.#timeout);
  }

  /** Returns a UUIDv7 from the cluster's clock. */
  async stampCommandId(): Promise<string> {
    while (!this.#nodes.isClockFresh()) {
      const failure = await this.#waitFor(this.#nodes.synchronizeClock());
      if (failure === undefined) break;
      await this.#recordFailure({ code: "unavailable", detail: `no node gave its time: ${failure}` });
    }
    return this.#nodes.clock.stampCommandId();
  }

  /** Sends request, with commandId if it is set, until a response of status 200 passes decode. */
  async sendUntilAnswered<Value>(request: HTTPRequest, decode: (response: HTTPResponse) => Value): Promise<Value> {
    const attempted = new Set<Node>();
    for (;;) {
      if (this.#cancellation) throw this.#createFinalError();
      const node = this.#nodes.selectNode(attempted);
      if (attempted.has(node)) attempted.clear();
      attempted.add(node);
      this.#renewStaleId();
      if (this.commandId !== undefined) {
        request.headers["idempotency-key"] = this.commandId;
        request.headers["quorate-node-url"] = node.connection.asciiURL;
        request.headers["quorate-renewable-id"] = String(this.isIdRenewable && !this.#mayHaveExecuted);
      }
      const exchange = node.connection.sendRequest(request, this.#context.attemptTimeoutMs);
      this.#interruptWait = exchange.cancel;
      this.#isAttemptInFlight = true;
      const outcome = await exchange.outcome;
      this.#isAttemptInFlight = this.isDownloading = false;
      this.#interruptWait = undefined;
      this.#nodes.recordOutcome(node, outcome);
      let failure: Failure;
      if ("error" in outcome) {
        failure = { code: outcome.mayHaveArrived ? "outcome_unknown" : "unavailable", detail: `${node.connection.url}: ${outcome.error.message}` };
      } else {
        try {
          if (outcome.status === 200) {
            const value = decode(outcome);
            this.#context.budgets.getBudget(this.#budgetKey).recordSuccess(this.#failureCount > 0);
            this.#context.outages.recordSuccess(this.#partition);
            return value;
          }
          failure = parseProblem(outcome);
          // A refusal describes one delivery, and a load balancer may have made an earlier one to another node.
          // A token can expire or be revoked between the two.
          const isTransient = isRetryableCode(failure.code) || failure.code === "unauthenticated" || failure.code === "forbidden";
          this.#mayHaveExecuted ||= isTransient && outcome.headers["quorate-direct"] !== "true";
        } catch {
          // The parser's message may quote the body. A proxy's status does not show whether the node executed the request.
          failure = { code: "outcome_unknown", detail: `${node.connection.url}: malformed response with status ${outcome.status}` };
        }
        failure.retryAfterMs = parseRetryAfter(outcome);
        failure.isExcessLoad = failure.code === "overloaded" && outcome.headers["quorate-excess-load"] === "true";
      }
      if (!this.#cancellation && (failure.code === "unavailable" || failure.code === "outcome_unknown")) {
        if ("error" in outcome) this.#nodes.markUnreachable(node);
        else node.health = "unready";
      }
      const partition = "error" in outcome ? undefined : parsePartition(outcome);
      this.#budgetKey = partition === undefined ? undefined : `${failure.code}/${partition}`;
      this.#partition ??= partition;
      await this.#recordFailure(failure);
    }
  }

  /** A cold start makes every earlier ID too_old, so a command that provably never ran takes a new one. */
  #renewStaleId(): void {
    // After clock_skew the leader's clock is behind, and must catch up with one ID.
    if (!this.isIdRenewable || this.#mayHaveExecuted || this.#lastFailure.code === "clock_skew") return;
    if (this.#nodes.clock.isCommandIdStale(this.commandId!)) this.commandId = this.#nodes.clock.stampCommandId();
  }

  /** A command that provably never ran gets no retry in the margin: a timeout would make its outcome unknown. */
  #cancelRefusedCommandInMargin(): void {
    const isRefused = this.#failureCount > 0 && !this.#isAttemptInFlight && !this.#mayHaveExecuted;
    if (this.#timeoutError && (this.isIdRenewable || this.#lastFailure.code === "clock_skew") && isRefused) this.cancel(this.#timeoutError);
  }

  /** Waits until the next attempt is due, or throws if there is none. */
  async #recordFailure(failure: Failure): Promise<void> {
    this.#mayHaveExecuted ||= failure.code === "outcome_unknown";
    const mustResolveOutcome = this.commandId !== undefined && this.#mayHaveExecuted;
    if (!mustResolveOutcome && this.#nodes.areAllMisconfiguredSince(this.#startMs)) {
      failure = { code: "invalid_config", detail: `nothing was executed; check urls and certificateAuthority: ${failure.detail}` };
    }
    this.#lastFailure = failure;
    if (!isRetryableCode(failure.code) || this.#cancellation) throw this.#createFinalError();
    const { budgets, outages, slots, overloadTimeoutMs } = this.#context;
    if (!failure.isExcessLoad) outages.recordFailure(this.#partition, this.#startMs);
    if (this.#partition !== undefined && !slots.tryMoveToPartition(this, this.#partition)) {
      this.cancel(new Error(`the calls that wait for partition ${this.#partition} have reached their share of maxInFlight`));
      throw this.#createFinalError();
    }
    const backoffMs = Math.min(initialBackoffMs * 2 ** this.#failureCount++, maxBackoffMs) * (0.5 + Math.random() / 2);
    this.#cancelRefusedCommandInMargin();
    const delayMs = (failure.retryAfterMs ?? 0) * (1 + Math.random() / 4) + backoffMs;
    this.#overloadDeadlineMs ??= performance.now() + overloadTimeoutMs;
    if (!failure.isExcessLoad || mustResolveOutcome || this.isPaced) this.#overloadDeadlineMs = Infinity;
    const maxBudgetWaitMs = this.#overloadDeadlineMs + outages.getQueueDelayMs(this.#partition) - performance.now() - delayMs;
    if (maxBudgetWaitMs < 0) throw this.#createFinalError();
    let timer: NodeJS.Timeout | undefined;
    const delay = new Promise((resolve) => (timer = setTimeout(resolve, delayMs)));
    await this.#waitFor(delay).finally(() => clearTimeout(timer));
    const turn = budgets.getBudget(this.#budgetKey).requestRetry();
    const expiry = new Promise((_, reject) => {
      if (maxBudgetWaitMs <= maxLimit) timer = setTimeout(() => reject(this.#createFinalError()), maxBudgetWaitMs);
    });
    await this.#waitFor(Promise.race([turn.granted, expiry])).finally(() => {
      clearTimeout(timer);
      turn.cancel();
    });
  }

  #waitFor<Value>(pending: Promise<Value>): Promise<Value> {
    return new Promise((resolve, reject) => {
      this.#interruptWait = () => reject(this.#createFinalError());
      if (this.#cancellation) this.#interruptWait(this.#cancellation);
      pending.then(resolve, reject);
    });
  }

  /** Never reports a command as not executed if any attempt may have been. */
  #createFinalError(): QuorateError {
    let { code, detail } = this.#lastFailure;
    if (this.commandId === undefined) {
      if (code === "outcome_unknown") code = "unavailable";
    } else if (this.#mayHaveExecuted && code !== "outcome_unknown" && code !== "too_old" && code !== "id_conflict") {
      detail = `an attempt may have been executed; last failure: ${code}: ${detail}`;
      code = "outcome_unknown";
    }
    if (this.#cancellation && !detail.endsWith(this.#cancellation.message)) detail += ` (${this.#cancellation.message})`;
    return new QuorateError(code, detail, { commandId: this.commandId, cause: this.#cancellation });
  }
}

function parseProblem(response: HTTPResponse): Failure {
  const problem = parseJSON(response.body);
  if (!isObject(problem) || !isErrorCode(problem.code) || problem.status !== response.status) throw new TypeError("not a problem document");
  return { code: problem.code, detail: String(problem.detail) };
}

function parsePartition({ headers }: HTTPResponse): number | undefined {
  const value = String(headers["quorate-partition"]);
  return /^\d{1,5}$/.test(value) ? Number(value) : undefined;
}

/** Returns the delay of a Retry-After header, which holds seconds or a date; at most one day. */
function parseRetryAfter({ headers }: HTTPResponse): number {
  const value = headers["retry-after"] ?? "0";
  const delayMs = /^\d+$/.test(value) ? Number(value) * 1000 : Date.parse(value) - (Date.parse(headers.date ?? "") || Date.now());
  return delayMs > 0 ? Math.min(delayMs, 86_400_000) : 0;
}
