// The page of the locks that undecided transactions hold.

/** @import {Activity} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { createBadge, createCode, createNote, createRoleNote, createSection, createTable, formatNumber } from "./dom.js";
import { countUnanswered, createMissingWarning, describeEmptyList, listAnswered } from "./partial.js";
import { updateChildren } from "./patch.js";
import { computeSum } from "./series.js";

const MAX_ROW_COUNT = 100;
const STALLED_AGE_MS = 1000;

/** @type {Page} */
export function openLocks(container) {
  return ({ status, activity }) => updateChildren(container,
    createMissingWarning(status.partitions),
    createSection("Lock holders",
      createNote("A cross-partition command locks its entities until the last partition of its route has decided. An old lock means that a partition on the route does not serve."),
      ...(activity ? createHolderTable(activity) : [createRoleNote("monitor", "Lock holders")])),
    createSection("Locks by partition", createTable(["Partition", "#Locked entities", "#Undecided transactions"],
      listAnswered(status.partitions).filter((partition) => partition.lock_count + partition.pending_attempt_count > 0)
        .map((partition) => [String(partition.id), partition.lock_count, partition.pending_attempt_count]),
      describeEmptyList("No partition has a lock.", countUnanswered(status.partitions) > 0))));
}

/** @param {Activity} activity */
function createHolderTable({ time, partitions }) {
  const holders = listAnswered(partitions)
    .flatMap((partition) => partition.lock_holders.map((holder) => ({ ...holder, partition: partition.id, ageMs: Math.max(Date.parse(time) - Date.parse(holder.locked_at), 0) })))
    .sort((a, b) => b.ageMs - a.ageMs).slice(0, MAX_ROW_COUNT);
  const holderCount = computeSum(listAnswered(partitions), (partition) => partition.lock_holder_count);
  return [
    createTable(["Partition", "Handler", "Command ID", "Entity types", "Route", "#Age"], holders.map((holder) => [
      String(holder.partition), `${holder.module}.${holder.handler}`, holder.command_id ? createCode(holder.command_id) : "a query",
      holder.entity_types.join(", "), holder.route.join(" → "),
      holder.ageMs < STALLED_AGE_MS ? `${holder.ageMs} ms` : createBadge("warning", `${formatNumber(holder.ageMs / 1000)} s`),
    ]), describeEmptyList("No lock is held.", countUnanswered(partitions) > 0)),
    holders.length < holderCount && createNote(`Showing ${holders.length} of ${formatNumber(holderCount)}, the oldest of each partition.`),
  ];
}
