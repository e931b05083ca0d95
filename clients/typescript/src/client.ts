import { setTimeout as sleepFor } from "node:timers/promises";
import { isSpanContextValid, trace } from "@opentelemetry/api";
import { RetryBudgets } from "./budget.js";
import { Call, type CallContext } from "./call.js";
import { isUUIDv7 } from "./clock.js";
import { validateLimit, type ClientConfig } from "./config.js";
import type { HTTPRequest, HTTPResponse } from "./connection.js";
import type { CommandResponse, Proof, QueryResponse, Receipt } from "./documents.js";
import { QuorateError } from "./errors.js";
import { decodePage, feedPollDelayMs, formatPagePath, maxFeedWaitMs, type ChangePage, type ChangeRequest, type RowPage } from "./feed.js";
import { formatJobPath, type Job, type JobAction, type JobFailureList, type JobKey, type JobPage } from "./jobs.js";
import { isObject, parseJSON, stringifyJSON, type JSONObject } from "./json.js";
import { NodeSet } from "./nodes.js";
import { OutageTracker } from "./outages.js";
import { parseProof } from "./proof/document.js";
import { TrustRoot, type Expectation, type VerifiedProof } from "./proof/trust-root.js";
import type { Session } from "./session.js";
import { Slots } from "./slots.js";

const maxRequestBytes = 1 << 20;

export interface CallOptions {
  /** Ends the call. A command that was already sent then fails with `outcome_unknown`. */
  signal?: AbortSignal | undefined;
  /** Overrides `ClientConfig.timeoutMs`. */
  timeoutMs?: number | undefined;
}

interface HandlerOptions extends CallOptions {
  /** Advances past this call. */
  session?: Session | undefined;
  /** "batch" marks work that yields to other work under overload. It waits for capacity until `timeoutMs`. */
  priority?: "batch" | undefined;
  /** A W3C traceparent, whose trace the call continues. A malformed one is ignored. Default: OpenTelemetry's active span. */
  traceparent?: string | undefined;
}

export interface CommandOptions extends HandlerOptions {
  /** A UUIDv7 from `createCommandId` or `QuorateError.commandId`. Every retry keeps it. Default: a new one. */
  id?: string | undefined;
}

export interface QueryOptions extends HandlerOptions {
  /** "strong", the default, sees every acknowledged command; "session" sees at least what `session` has seen. */
  consistency?: "strong" | "session" | undefined;
}

function formatAuthorization(token: string): string {
  if (!/^[!-~]+$/.test(token ?? "")) throw new TypeError("token is empty, or has a character other than visible ASCII");
  return `Bearer ${token}`;
}

/** A client of one cluster. Share one per process. A failed call rejects with a QuorateError. */
export class Client {
  readonly #nodes: NodeSet;
  #authorization: string;
  readonly #trustRoot: TrustRoot | undefined;
  readonly #timeoutMs: number;
  readonly #maxInFlight: number;
  readonly #context: CallContext;
  #isClosed = false;

  constructor(config: ClientConfig) {
    this.#authorization = formatAuthorization(config.token);
    this.#trustRoot = config.trustRoot === undefined ? undefined : new TrustRoot(config.trustRoot);
    this.#timeoutMs = validateLimit("timeoutMs", config.timeoutMs ?? 30_000);
    const attemptTimeoutMs = validateLimit("attemptTimeoutMs", config.attemptTimeoutMs ?? 5000);
    const overloadTimeoutMs = validateLimit("overloadTimeoutMs", config.overloadTimeoutMs ?? 1500);
    this.#maxInFlight = validateLimit("maxInFlight", config.maxInFlight ?? 16_384);
    this.#nodes = new NodeSet(config.urls, config.certificateAuthority);
    const slots = new Slots<Call>(this.#maxInFlight);
    this.#context = { nodes: this.#nodes, budgets: new RetryBudgets(), outages: new OutageTracker(), slots, attemptTimeoutMs, overloadTimeoutMs };
  }

  /** Replaces the token of the calls that begin from now on. Call it at least `timeoutMs` before an OIDC token expires. */
  setToken(token: string): void {
    this.#authorization = formatAuthorization(token);
  }

  /** Returns a UUIDv7 from the cluster's clock. Store it before `submit` to retry after a crash. */
  createCommandId(options: CallOptions = {}): Promise<string> {
    return this.#runCall(options, (call) => call.stampCommandId());
  }

  /** Runs a command exactly once, with retries. `request` is an object or JSON text. A handler's rejection is a response. */
  async submit<Result = JSONObject>(module: string, command: string, request: object | string, options: CommandOptions = {}): Promise<CommandResponse<Result>> {
    const commandId = options.id?.toLowerCase();
    const runCommand = async (call: Call) => {
      if (call.commandId !== undefined && !isUUIDv7(call.commandId)) throw new QuorateError("invalid_request", "option id is not a UUIDv7");
      const httpRequest = this.#buildRequest(call, `/v1/commands/${formatPath(module, command)}`, request, options);
      call.isIdRenewable = call.commandId === undefined;
      call.commandId ??= await call.stampCommandId();
      return call.sendUntilAnswered(httpRequest, (response) => {
        const document = decodeResponse<Result>(response, options.session) as CommandResponse<Result>;
        if (document.receipt.command_id !== call.commandId) throw new TypeError("receipt names another command_id");
        document.replayed = response.headers["idempotent-replayed"] === "true";
        return document;
      });
    };
    return this.#runCall(options, runCommand, commandId);
  }

  /** Runs a query, with retries. `request` is an object or JSON text. */
  query<Result = JSONObject>(module: string, query: string, request: object | string, options: QueryOptions = {}): Promise<QueryResponse<Result>> {
    return this.#runCall(options, (call) => {
      const path = `/v1/queries/${formatPath(module, query)}?consistency=${encodeURIComponent(options.consistency ?? "strong")}`;
      return call.sendUntilAnswered(this.#buildRequest(call, path, request, options), (response) => decodeResponse<Result>(response, options.session));
    });
  }

  /** Returns the receipt of a command on its home entity, such as "member:r05/M17", and runs nothing. */
  findReceipt(commandId: string, home: string, options: CallOptions = {}): Promise<Receipt> {
    return this.#fetchDocument(`/v1/receipts/${formatPath(commandId)}?home=${encodeURIComponent(home)}`, options, (body) => JSON.parse(body) as Receipt);
  }

  /** Returns the proof of a receipt, without verifying it. */
  getProof(receipt: Receipt, options: CallOptions = {}): Promise<Proof> {
    const path = `/v1/partitions/${formatPath(receipt.partition, "proofs", receipt.leaf_index)}?tree_size=${formatPath(receipt.tree_size)}`;
    return this.#fetchDocument(path, options, (body) => body).then(parseProof);
  }

  /**
   * Fetches the proof of `expected.receipt`, and verifies it against `ClientConfig.trustRoot`.
   * Pass `{ ...response, request }` to confirm the request and result too. Rejects with a ProofError if a check fails.
   */
  async verifyReceipt(expected: Expectation & { receipt: Receipt }, options: CallOptions = {}): Promise<VerifiedProof> {
    if (!this.#trustRoot) throw new TypeError("verifyReceipt requires ClientConfig.trustRoot");
    return this.#trustRoot.verifyProof(await this.getProof(expected.receipt, options), expected);
  }

  /** Returns the next page of a partition's change feed. After `cursor_lost`, replace the copy with `exportRows`. */
  readChanges({ partition, cursor, from, tables = [], limit, waitMs }: ChangeRequest, options: CallOptions = {}): Promise<ChangePage> {
    const path = formatPagePath(partition, "feed", tables, { cursor, from, limit, wait_ms: waitMs });
    return this.#fetchPage(path, options, (body) => decodePage<ChangePage>(body, "records"));
  }

  /** Yields page after page, empty ones too, until a request fails after its retries. `options` apply to each request. */
  async *followChanges(request: Omit<ChangeRequest, "waitMs">, options: CallOptions = {}): AsyncGenerator<ChangePage, never> {
    for (let next: ChangeRequest = request; ; ) {
      const page = await this.readChanges(next, options);
      next = { ...request, cursor: page.cursor, from: undefined, waitMs: maxFeedWaitMs };
      yield page;
      if (page.remaining_count === 0) await sleepFor(feedPollDelayMs);
    }
  }

  /** Yields the rows that `tables`, each "entity_type/table", have at one position. After `cursor_lost`, export again. */
  async *exportRows(partition: number, tables: string[], options: CallOptions = {}): AsyncGenerator<RowPage, void> {
    let pageToken: string | undefined;
    do {
      const path = formatPagePath(partition, "rows", pageToken ? [] : tables, { page_token: pageToken });
      const page = await this.#fetchPage(path, options, (body) => decodePage<RowPage>(body, "rows"));
      pageToken = page.next_page_token;
      yield page;
    } while (pageToken);
  }

  /** Yields every job that a module has started. It needs the role monitor, as `getJob` does. */
  async *listJobs(options: CallOptions = {}): AsyncGenerator<Job, void> {
    let cursor: string | undefined = "";
    do {
      const page: JobPage = await this.#fetchDocument(`/v1/jobs?cursor=${encodeURIComponent(cursor)}`, options, (body) => JSON.parse(body) as JobPage);
      cursor = page.next_cursor;
      yield* page.jobs;
    } while (cursor);
  }

  /** Fails with `not_found` until the job's start, which follows the receipt of the command that has made it. */
  getJob(key: JobKey, options: CallOptions = {}): Promise<Job> {
    return this.#fetchDocument(formatJobPath(key), options, (body) => JSON.parse(body) as Job);
  }

  /** Returns at most 1,000 failed rows of the job's current or last run. It needs the role admin, as `operateJob` does. */
  listJobFailures(key: JobKey, options: CallOptions = {}): Promise<JobFailureList> {
    return this.#fetchDocument(formatJobPath(key, "failures"), options, (body) => JSON.parse(body) as JobFailureList);
  }

  /** Applies `action` once, with retries. Visits commit while the job is then "pausing" or "cancelling". */
  operateJob(key: JobKey, action: JobAction, options: CallOptions = {}): Promise<void> {
    return this.#runCall(options, async (call) => {
      call.commandId = await call.stampCommandId();
      await call.sendUntilAnswered(this.#buildRequest(call, formatJobPath(key, action), {}, {}), ({ body }) => JSON.parse(body) as unknown);
    });
  }

  /** Ends unfinished calls and closes the sockets. An idle client does not keep the process alive. */
  close(): void {
    this.#isClosed = true;
    for (const call of this.#context.slots.listHolders()) call.cancel(new Error("client is closed"));
    this.#nodes.close();
  }

  #fetchDocument<Value>(path: string, options: CallOptions, decode: (body: string) => Value): Promise<Value> {
    return this.#runCall(options, (call) => call.sendUntilAnswered({ path, headers: { authorization: this.#authorization } }, ({ body }) => decode(body)));
  }

  /**
   * A page does not time out while it keeps arriving: over a slow link, each retry would time out too.
   * It also waits out a tenant's rate, which every reader that is behind exceeds.
   */
  #fetchPage<Value>(path: string, options: CallOptions, decode: (body: string) => Value): Promise<Value> {
    const headers = { authorization: this.#authorization };
    return this.#runCall(options, (call) => {
      call.isPaced = true;
      return call.sendUntilAnswered({ path, headers, onProgress: () => (call.isDownloading = true) }, ({ body }) => decode(body));
    });
  }

  #buildRequest(call: Call, path: string, request: object | string, options: HandlerOptions): HTTPRequest {
    const body = typeof request === "string" ? request : stringifyJSON(request);
    // Encoding as UTF-8 would replace a lone surrogate with U+FFFD.
    if (/\p{Surrogate}/u.test(body)) {
      throw new QuorateError("invalid_request", "request has a lone surrogate, expected Unicode text", { commandId: call.commandId });
    }
    const byteCount = Buffer.byteLength(body);
    if (byteCount > maxRequestBytes) {
      throw new QuorateError("too_large", `request has ${byteCount} bytes, expected at most ${maxRequestBytes}`, { commandId: call.commandId });
    }
    const headers: Record<string, string> = { authorization: this.#authorization, "content-type": "application/json" };
    if (options.session?.getToken()) headers["session-token"] = options.session.getToken();
    if (options.priority) headers["quorate-priority"] = options.priority;
    call.isPaced = options.priority === "batch";
    const traceparent = options.traceparent ?? formatActiveSpan();
    // The node checks the format. A value that is no header would fail the call.
    if (/^[!-~]{1,512}$/.test(traceparent)) headers.traceparent = traceparent;
    return { path, headers, body };
  }

  /** commandId is the caller's. Every refusal names it, since an earlier call may have executed it. */
  async #runCall<Value>({ signal, timeoutMs = this.#timeoutMs }: CallOptions, run: (call: Call) => Promise<Value>, commandId?: string): Promise<Value> {
    if (this.#isClosed) throw new QuorateError("unavailable", "client is closed", { commandId });
    validateLimit("timeoutMs", timeoutMs);
    const call = new Call(this.#context);
    if (!this.#context.slots.tryAcquire(call)) {
      throw new QuorateError("overloaded", `client has ${this.#maxInFlight} unfinished calls, the limit of maxInFlight`, { commandId });
    }
    call.commandId = commandId;
    call.startTimeout(timeoutMs);
    const abortCall = () => call.cancel(new Error("call was aborted", { cause: signal?.reason }));
    try {
      if (signal?.aborted) abortCall();
      signal?.addEventListener("abort", abortCall);
      return await run(call);
    } finally {
      this.#context.slots.release(call);
      call.stopTimeout();
      signal?.removeEventListener("abort", abortCall);
    }
  }
}

/** Returns the traceparent of the active span, or "". It uses no propagator, which could add baggage. */
function formatActiveSpan(): string {
  const span = trace.getActiveSpan()?.spanContext();
  return span && isSpanContextValid(span) ? `00-${span.traceId}-${span.spanId}-0${span.traceFlags & 3}` : "";
}

function formatPath(...segments: (string | number)[]): string {
  return segments.map(encodeURIComponent).join("/");
}

function decodeResponse<Result>(response: HTTPResponse, session: Session | undefined): QueryResponse<Result> {
  const document = parseJSON(response.body);
  if (!isObject(document) || typeof document.session_token !== "string") throw new TypeError("expected session_token");
  const resultError = document.result_error;
  if (typeof resultError === "string") {
    // The handler succeeded, so the caller gets the receipt. Only reading the result fails.
    Object.defineProperty(document, "result", {
      get() {
        throw new TypeError(resultError);
      },
    });
  } else if (isObject(document.result) === isObject(document.rejection)) {
    throw new TypeError("expected either result or rejection");
  }
  session?.mergeToken(document.session_token);
  return document as unknown as QueryResponse<Result>;
}
