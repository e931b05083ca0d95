/** @import {ActivityReport} from "../assets/documents.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { computeSample } from "../assets/series.js";

/** @param {number} timeMs @param {...(Pick<ActivityReport, "node" | "latency_counts" | "error_count"> | {error: string})} counters */
function createSnapshot(timeMs, ...counters) {
  const partitions = counters.map((counter, id) => ({ id, lock_holder_count: 0, lock_holders: [], ...counter }));
  return {
    timeMs, status: { node: "n1", nodes: [], control: { leader: "n1" }, partitions: [], activations: [] },
    activity: { time: "", latency_bounds_micros: [1000, 2000, 4000], partitions },
  };
}

test("percentiles cover all partitions, and only the interval", () => {
  const sample = computeSample(
    createSnapshot(0, { node: "n1", latency_counts: [0, 0, 500], error_count: 7 }, { node: "n2", latency_counts: [0, 0, 0], error_count: 0 }),
    createSnapshot(2000, { node: "n1", latency_counts: [40, 0, 500], error_count: 11 }, { node: "n2", latency_counts: [0, 40, 20], error_count: 0 }));
  assert.deepEqual(sample, {
    timeMs: 2000, isPartial: false, commandRate: 50, errorRate: 2, effectRate: 0, medianMs: 1.25, p99Ms: 3.9, partitionRates: new Map([[0, 20], [1, 30]]),
  });
});

test("a new leader, a restart and a missing answer make the rate unknown", () => {
  const counters = { node: "n1", latency_counts: [5, 5, 5], error_count: 0 };
  const missing = { error: "unavailable" };
  const sample = computeSample(
    createSnapshot(0, counters, counters, missing, counters),
    createSnapshot(2000, { ...counters, node: "n2", latency_counts: [900, 900, 900] }, { ...counters, latency_counts: [1, 9, 9] }, counters, missing));
  assert.deepEqual([sample.commandRate, sample.medianMs, sample.partitionRates.size], [NaN, NaN, 0]);
});
