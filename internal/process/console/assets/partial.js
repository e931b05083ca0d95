// Presents data that only some partitions have reported. What is missing is shown as unknown, never as 0.

import { createElement, formatNumber } from "./dom.js";

/** @template {{error?: string}} Partition @param {Partition[]} partitions */
export function listAnswered(partitions) {
  return /** @type {Exclude<Partition, {error: string}>[]} */ (partitions.filter((partition) => !partition.error));
}

/** @param {{error?: string}[]} partitions */
export function countUnanswered(partitions) {
  return partitions.filter((partition) => partition.error).length;
}

/** Formats a sum, which is a lower bound if isPartial. @param {number} sum @param {boolean} isPartial */
export function formatSum(sum, isPartial, unit = "") {
  return isPartial && !(sum > 0) ? "unknown" : `${isPartial ? "≥ " : ""}${formatNumber(sum)}${unit}`;
}

/** Returns the text of an empty list. @param {string} completeText @param {boolean} isPartial */
export function describeEmptyList(completeText, isPartial) {
  return isPartial ? "Unknown: not every partition has answered." : completeText;
}

/** Warns that a page lacks the data of some partitions. @param {{id: number, error?: string}[]} partitions */
export function createMissingWarning(partitions) {
  const ids = partitions.filter((partition) => partition.error).map((partition) => partition.id);
  return ids.length > 0 && createElement("p", { className: "alert" }, `This page is incomplete. Partitions without an answer: ${ids.join(", ")}.`);
}
