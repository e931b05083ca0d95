export interface ClientConfig {
  /** The nodes' URLs. `http://` is allowed only on loopback. */
  urls: readonly string[];
  token: string;
  /** The content of the cluster's `ca.pem`. Default: Node's authorities. */
  certificateAuthority?: string | undefined;
  /** The content of the cluster's `trust-root` file, for `verifyReceipt`. */
  trustRoot?: string | undefined;
  /** The limit of one call with all its retries. Default: 30,000. */
  timeoutMs?: number | undefined;
  /** The limit of one attempt, after which another node is tried. Default: 5,000. */
  attemptTimeoutMs?: number | undefined;
  /** The limit of a call's wait for capacity, after which it fails with `overloaded`. Default: 1,500. */
  overloadTimeoutMs?: number | undefined;
  /** The limit of unfinished calls; further ones fail with `overloaded`. Those that retry at a partition have as many again. Default: 16,384. */
  maxInFlight?: number | undefined;
}

/** The longest delay that setTimeout supports. */
export const maxLimit = 2 ** 31 - 1;

export function validateLimit(name: string, value: number): number {
  if (!(value >= 1 && value <= maxLimit)) throw new RangeError(`${name} is ${value}, expected 1 to ${maxLimit}`);
  return value;
}
