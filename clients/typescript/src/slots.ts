/**
 * Bounds the unfinished calls. The partition of a call is unknown until a node names it in a failure.
 * The call then moves to a second pool of the same size, so a partition that is down cannot take the slots of new calls.
 */
export class Slots<Holder> {
  readonly #maxCount: number;
  /** The partition of each holder in the second pool, and undefined for the others. */
  readonly #partitions = new Map<Holder, number | undefined>();
  readonly #failedCounts = new Map<number, number>();
  #failedCount = 0;

  constructor(maxCount: number) {
    this.#maxCount = maxCount;
  }

  listHolders(): Iterable<Holder> {
    return this.#partitions.keys();
  }

  tryAcquire(holder: Holder): boolean {
    if (this.#partitions.size - this.#failedCount >= this.#maxCount) return false;
    this.#partitions.set(holder, undefined);
    return true;
  }

  /** A full pool still admits a partition up to its equal share, so that each can outlast an outage of its own. */
  tryMoveToPartition(holder: Holder, partition: number): boolean {
    if (this.#partitions.get(holder) !== undefined) return true;
    const count = this.#failedCounts.get(partition) ?? 0;
    if (this.#failedCount >= this.#maxCount && count * this.#failedCounts.size >= this.#maxCount) return false;
    this.#partitions.set(holder, partition);
    this.#addCount(partition, 1);
    return true;
  }

  release(holder: Holder): void {
    const partition = this.#partitions.get(holder);
    this.#partitions.delete(holder);
    if (partition !== undefined) this.#addCount(partition, -1);
  }

  #addCount(partition: number, addedCount: number): void {
    const count = (this.#failedCounts.get(partition) ?? 0) + addedCount;
    this.#failedCount += addedCount;
    if (count > 0) this.#failedCounts.set(partition, count);
    else this.#failedCounts.delete(partition);
  }
}
