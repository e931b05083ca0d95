// Turns the partitions' cumulative counters into rates and latency percentiles.

/** @import {Activity, PartitionReport, Status} from "./documents.js" */
import { listAnswered } from "./partial.js";

export const HISTORY_MS = 300_000;

/**
 * @typedef {object} Snapshot
 * @property {number} timeMs On the monotonic clock.
 * @property {Status} status
 * @property {Activity} [activity] Absent without the role monitor.
 *
 * @typedef {object} Sample What happened between two snapshots.
 * @property {number} timeMs
 * @property {boolean} isPartial Some partitions are not counted. A rate is then a lower bound, and NaN instead of 0.
 * @property {number} commandRate
 * @property {number} errorRate
 * @property {number} effectRate
 * @property {number} medianMs NaN without commands.
 * @property {number} p99Ms
 * @property {Map<number, number>} partitionRates
 */

/** @template T @param {T[]} elements @param {(element: T) => number} getValue */
export function computeSum(elements, getValue) {
  return elements.reduce((sum, element) => sum + getValue(element), 0);
}

/** @param {Snapshot} previous @param {Snapshot} current @returns {Sample} */
export function computeSample(previous, current) {
  const seconds = (current.timeMs - previous.timeMs) / 1000;
  const boundsMicros = current.activity?.latency_bounds_micros ?? [];
  let bucketCounts = boundsMicros.map(() => 0);
  let errorCount = 0;
  const partitionRates = new Map();
  for (const partition of listAnswered(current.activity?.partitions ?? [])) {
    const earlier = listAnswered(previous.activity?.partitions ?? []).find(({ id }) => id === partition.id);
    const increases = partition.latency_counts.map((count, bucket) => count - (earlier?.latency_counts[bucket] ?? 0));
    const errorIncrease = partition.error_count - (earlier?.error_count ?? 0);
    // The counters of two leaders, or of one before and after a restart, are unrelated.
    if (earlier?.node === partition.node && Math.min(errorIncrease, ...increases) >= 0) {
      bucketCounts = bucketCounts.map((count, bucket) => count + (increases[bucket] ?? 0));
      errorCount += errorIncrease;
      partitionRates.set(partition.id, computeSum(increases, Number) / seconds);
    }
  }
  const effectCounts = listAnswered(current.status.partitions).flatMap((partition) => {
    const earlier = previous.status.partitions[partition.id];
    return earlier && earlier.error === undefined ? [Math.max(countCompletedEffects(partition) - countCompletedEffects(earlier), 0)] : [];
  });
  const isPartial = partitionRates.size < (current.activity?.partitions.length ?? 0) || effectCounts.length < current.status.partitions.length;
  const computeRate = (/** @type {number} */ count) => (isPartial && count === 0 ? NaN : count / seconds);
  return {
    timeMs: current.timeMs, partitionRates, isPartial,
    commandRate: computeRate(computeSum(bucketCounts, Number)), errorRate: computeRate(errorCount), effectRate: computeRate(computeSum(effectCounts, Number)),
    medianMs: computePercentileMs(bucketCounts, boundsMicros, 0.5), p99Ms: computePercentileMs(bucketCounts, boundsMicros, 0.99),
  };
}

/** @param {PartitionReport} partition */
function countCompletedEffects(partition) {
  return computeSum(partition.outboxes, (outbox) => outbox.applied_count + outbox.declined_count);
}

/** Interpolates within a bucket. @param {number[]} bucketCounts @param {number[]} boundsMicros @param {number} fraction */
function computePercentileMs(bucketCounts, boundsMicros, fraction) {
  let rank = fraction * computeSum(bucketCounts, Number);
  for (const [bucket, count] of bucketCounts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = boundsMicros[bucket - 1] ?? 0;
      return (lowerBound + (((boundsMicros[bucket] ?? 0) - lowerBound) * rank) / count) / 1000;
    }
    rank -= count;
  }
  return NaN;
}
