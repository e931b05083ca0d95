// Describes what waits for an operator although every partition serves, as `quorate status` does.

/** @import {Outbox, PartitionReport, Status} from "./documents.js" */
import { listAnswered } from "./partial.js";

/** An outbox with pending intents counts as retrying for this long after an error. */
const RECENT_ERROR_MS = 60_000;

/** @param {Outbox} outbox @param {number} nowMs The node's time. */
export function isRetrying(outbox, nowMs) {
  return !outbox.paused && !outbox.hold && outbox.pending_count > 0 && nowMs - Date.parse(outbox.last_error_at ?? "") < RECENT_ERROR_MS;
}

/** Returns the cause and the next step of the outbox's hold, if it has one. @param {Outbox} outbox */
export function describeHold({ gateway, hold }) {
  return hold && (hold.causes?.length ? `Delivery to ${gateway} is held until 'quorate effects release' (${hold.causes.join(", ")}). See 'quorate effects lost' first.`
    : `Delivery to ${gateway} is held until its payments are matched.`);
}

/** @param {Outbox} outbox @param {number} nowMs */
function listOutboxWarnings(outbox, nowMs) {
  const { gateway } = outbox;
  return [
    outbox.paused && `Delivery to ${gateway} is paused on at least one partition.`,
    describeHold(outbox),
    isRetrying(outbox, nowMs) && `Calls to ${gateway} fail, and are retried. The page Outbox has the last error.`,
    !!(outbox.lost_payment_count || outbox.lost_decision_count) && `Lost payments or decisions at ${gateway} need an operator; see 'quorate effects lost'.`,
    !!outbox.unconfirmed_count && `Payments at ${gateway} are unconfirmed; see 'quorate effects payments'.`,
  ];
}

/** @param {PartitionReport} partition @param {number} nowMs */
function listPartitionWarnings({ outboxes, sends, blocked_job_run_count, overdue_visit_count, paused_job_count, indexes = [], expiries = [] }, nowMs) {
  return [
    ...outboxes.flatMap((outbox) => listOutboxWarnings(outbox, nowMs)),
    (sends.blocked_count > 0 || !!sends.failed_count) && "Some sends have failed or are blocked. 'quorate status' has the details.",
    !!blocked_job_run_count && "A job waits for a version of its module that can run it, or its caller is held; see 'quorate jobs list --unfinished'.",
    !!overdue_visit_count && "The runs of a job have gone on without rows that keep failing; see 'quorate jobs list --unfinished'.",
    !!paused_job_count && "A job is paused; see 'quorate jobs list --unfinished'.",
    ...indexes.filter((index) => !index.retired_at).flatMap(({ module, name, phase, oversized_row_count }) => [
      oversized_row_count > 0 && `Index ${module}/${name} has rows whose keys exceed a limit. Scans of their ranges fail until they are changed or deleted.`,
      phase !== "ready" && `Index ${module}/${name} is being built. Its scans fail until every partition has it.`,
    ]),
    ...expiries.map(({ module, failed_row_count }) => failed_row_count > 0 && `The expiry handler of ${module} has failed; see 'quorate expiry status'.`),
  ];
}

/** Returns each text once. @param {Status} status @param {number} nowMs */
export function listWarnings({ partitions, awaited_partitions, archive_locations = [] }, nowMs) {
  return [...new Set([
    ...listAnswered(partitions).flatMap((partition) => listPartitionWarnings(partition, nowMs)),
    awaited_partitions && `Effects wait until the archive has the last entries of these partitions: ${awaited_partitions.join(", ")}.`,
    ...archive_locations.map(({ state, detail }, index) => state !== "current" && `Archive location ${index + 1} is ${state}: ${detail}.`),
  ])].filter((text) => typeof text === "string");
}
