// The page of rates, latency, partitions and nodes.

/** @import {PartitionStatus, Status} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { createChart } from "./chart.js";
import { createBadge, createCode, createElement, createGroup, createRoleNote, createSection, createTable, formatNumber, updateChildren } from "./dom.js";
import { computeSum } from "./series.js";

/** @type {Page} */
export function openOverview(container) {
  return ({ status, activity }, samples) => updateChildren(container,
    createMissingWarning(status.partitions),
    createSummary(status),
    !activity ? createSection("Rate and latency", createRoleNote("monitor", "The charts")) : createElement("div", { className: "columns" },
      createSection("Rate", createChart(samples, "/s", [
        { label: "Commands", color: "accent", getValue: (sample) => sample.commandRate },
        { label: "Effects completed", color: "good", getValue: (sample) => sample.effectRate },
        { label: "Errors", color: "error", getValue: (sample) => sample.errorRate },
      ])),
      createSection("Command latency at the leader", createChart(samples, " ms", [
        { label: "p50", color: "accent", getValue: (sample) => sample.medianMs },
        { label: "p99", color: "warning", getValue: (sample) => sample.p99Ms },
      ]))),
    createSection("Partitions", createTable(
      ["Partition", "State", "Leader", "Replicas", "#Commands/s", "#Log index", "#Audit leaves", "#Locks", "#Pending effects"],
      status.partitions.map((partition) => [
        String(partition.id), createStateBadge(partition), partition.leader || "–", createReplicaBadges(partition),
        samples.at(-1)?.partitionRates.get(partition.id) ?? "–",
        ...[partition.applied_index, partition.tree_size, partition.lock_count, computeSum(partition.outboxes, (outbox) => outbox.pending_count)]
          .map((count) => (partition.error ? "–" : count)),
      ]))),
    createSection("Nodes", createTable(["Node", "URL", "#Partitions led", "#Current replicas"], status.nodes.map(({ id, url }) => [
      createGroup(id, id === status.control.leader && createBadge("neutral", "control leader")), createCode(url),
      status.partitions.filter((partition) => partition.leader === id && !partition.error).length,
      `${status.partitions.filter((partition) => partition.current_replicas.includes(id)).length} of ${status.partitions.filter((partition) => partition.replicas.includes(id)).length}`,
    ]))));
}

/** @param {Status} status */
function createSummary({ partitions }) {
  const outboxes = partitions.flatMap((partition) => partition.outboxes);
  const servingCount = partitions.filter((partition) => partition.serving).length;
  const degradedCount = partitions.filter((partition) => partition.serving && isDegraded(partition)).length;
  const reviewCount = computeSum(outboxes, (outbox) => outbox.needs_review_count + outbox.callback_failed_count);
  /** @param {string} label @param {string} value @param {string} href */
  const createTile = (label, value, href, severity = "") =>
    createElement("a", { className: "tile", href }, createElement("span", {}, label), createElement("b", { className: severity }, value));
  return createElement("div", { className: "tiles" },
    createTile(degradedCount > 0 ? `Partitions serving (${degradedCount} degraded)` : "Partitions serving", `${servingCount} of ${partitions.length}`, "#overview",
      servingCount < partitions.length ? "error" : degradedCount > 0 ? "warning" : ""),
    createTile("Locked entities", formatNumber(computeSum(partitions, (partition) => partition.lock_count)), "#locks"),
    createTile("Pending effects", formatNumber(computeSum(outboxes, (outbox) => outbox.pending_count)), "#outbox"),
    createTile("Effects to review", formatNumber(reviewCount), "#outbox", reviewCount > 0 ? "warning" : ""));
}

/** @param {PartitionStatus} partition */
function createStateBadge(partition) {
  if (partition.halt_reason) {
    return createGroup(createBadge("error", "halted"), partition.halt_reason);
  }
  if (!partition.serving) {
    return createBadge("error", partition.error ? "no answer" : "not serving", partition.error);
  }
  return isDegraded(partition) ? createBadge("warning", "degraded") : createBadge("good", "serving");
}

/** @param {PartitionStatus} partition */
function isDegraded(partition) {
  return partition.replicas.some((node) => !partition.current_replicas.includes(node));
}

/** @param {PartitionStatus} partition */
function createReplicaBadges(partition) {
  return createGroup(...partition.replicas.toSorted((a, b) => a.localeCompare(b, "en", { numeric: true })).map((node) => {
    if (partition.error) {
      return createBadge("neutral", node);
    }
    return partition.current_replicas.includes(node) ? createBadge(node === partition.leader ? "accent" : "neutral", node) : createBadge("error", `${node} behind`);
  }));
}

/** Warns that a page lacks the data of some partitions. @param {{id: number, error?: string}[]} partitions */
export function createMissingWarning(partitions) {
  const ids = partitions.filter((partition) => partition.error).map((partition) => partition.id);
  return ids.length > 0 && createElement("p", { className: "alert" }, `This page is incomplete. Partitions without an answer: ${ids.join(", ")}.`);
}
