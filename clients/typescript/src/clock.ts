import { randomUUID } from "node:crypto";

/**
 * A partition refuses all commands until its clock passes the fence of a cold start, so an ID that is still ahead on
 * arrival is past the fence. With the permitted clock skew of 250 ms, it is within the permitted lead of 1 s.
 */
const commandIdLeadMs = 500;
/** The lead below which an ID is renewed. */
const minCommandIdLeadMs = 250;

/** Follows the median of the nodes' clocks, so that neither the local wall clock nor a minority of nodes can spoil command IDs. */
export class ServerClock {
  /** Each node's Unix time at performance.now() = 0, in milliseconds. */
  #offsets: number[] = [];

  setOffsets(offsets: number[]): void {
    this.#offsets = offsets;
  }

  #getUnixMs(): number {
    const now = performance.now();
    const times = this.#offsets.map((offset) => offset + now);
    // The local clock only breaks a tie: the median stays between two samples.
    if (times.length % 2 === 0) times.push(Date.now());
    return times.sort((a, b) => a - b)[times.length >> 1]!;
  }

  /** Reports whether id could fall behind the cluster's time before it reaches a leader. */
  isCommandIdStale(id: string): boolean {
    return parseInt(id.replace("-", "").slice(0, 12), 16) - this.#getUnixMs() < minCommandIdLeadMs;
  }

  /** Returns a UUIDv7 that is commandIdLeadMs ahead of the cluster's time. */
  stampCommandId(): string {
    const hex = Math.floor(this.#getUnixMs() + commandIdLeadMs).toString(16).padStart(12, "0");
    // After its version digit, a UUIDv4 has the random bits and variant of a UUIDv7.
    return `${hex.slice(0, 8)}-${hex.slice(8)}-7${randomUUID().slice(15)}`;
  }
}

export function isUUIDv7(id: string): boolean {
  return /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/.test(id);
}
