const retryableCodes = ["clock_skew", "overloaded", "unavailable", "outcome_unknown"] as const;
const finalCodes = [
  "invalid_request", "not_found", "too_large", "unauthenticated", "forbidden", "session_lost", "too_old", "id_conflict",
  "cursor_lost",
] as const;

/** A code of the HTTP API, or `invalid_config` if no node has a trusted certificate and its URL's scheme. Except with `outcome_unknown` and `too_old`, the call executed nothing. */
export type ErrorCode = (typeof retryableCodes)[number] | (typeof finalCodes)[number] | "invalid_config";

export function isRetryableCode(code: unknown): boolean {
  return retryableCodes.some((known) => known === code);
}

export function isErrorCode(code: unknown): code is ErrorCode {
  return isRetryableCode(code) || finalCodes.some((known) => known === code);
}

/** The failure of a call, after its retries. */
export class QuorateError extends Error {
  override readonly name = "QuorateError";
  readonly code: ErrorCode;
  /** The ID to retry with; undefined for a read, or if none was stamped. */
  readonly commandId: string | undefined;

  constructor(code: ErrorCode, detail: string, options: { commandId?: string | undefined; cause?: unknown } = {}) {
    super(`${code}: ${detail}`, options.cause === undefined ? {} : { cause: options.cause });
    this.code = code;
    this.commandId = options.commandId;
  }
}

/** A proof is malformed or invalid, or does not match the expected receipt, request or result. */
export class ProofError extends Error {
  override readonly name = "ProofError";
}
