import { randomUUID } from "node:crypto";

/** Follows the median of the nodes' clocks, so that neither the local wall clock nor a minority of nodes can spoil command IDs. */
export class ServerClock {
  /** Each node's Unix time at performance.now() = 0, in milliseconds. */
  #offsets: number[] = [];

  setOffsets(offsets: number[]): void {
    this.#offsets = offsets;
  }

  /** Returns a UUIDv7 with the cluster's time. */
  stampCommandId(): string {
    const now = performance.now();
    const times = this.#offsets.map((offset) => offset + now);
    // The local clock only breaks a tie: the median stays between two samples.
    if (times.length % 2 === 0) times.push(Date.now());
    const median = times.sort((a, b) => a - b)[times.length >> 1]!;
    const hex = Math.floor(median).toString(16).padStart(12, "0");
    // After its version digit, a UUIDv4 has the random bits and variant of a UUIDv7.
    return `${hex.slice(0, 8)}-${hex.slice(8)}-7${randomUUID().slice(15)}`;
  }
}

export function isUUIDv7(id: string): boolean {
  return /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/.test(id);
}
