// The page of rates, latency, partitions and nodes.

/** @import {Outbox, PartitionReport, PartitionStatus, Status} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { createChart } from "./chart.js";
import { createActivationAlerts } from "./deployments.js";
import { createBadge, createCode, createElement, createGroup, createNote, createRoleNote, createSection, createTable } from "./dom.js";
import { countUnanswered, createMissingWarning, formatSum, listAnswered } from "./partial.js";
import { updateChildren } from "./patch.js";
import { computeSum } from "./series.js";
import { listWarnings } from "./warnings.js";

const LIVENESS_SEVERITIES = /** @type {const} */ ({ up: "good", down: "error", unknown: "neutral" });

/** @type {Page} */
export function openOverview(container, api) {
  return ({ status, activity }, samples) => updateChildren(container,
    createMissingWarning(status.partitions),
    ...createActivationAlerts(status.activations ?? []),
    createSummary(status),
    ...listWarnings(status, api.getNodeTimeMs()).map((text) => createElement("p", { className: "warning" }, text)),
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
        ...(partition.error !== undefined ? Array(4).fill("unknown")
          : [partition.applied_index, partition.tree_size, partition.lock_count, countPendingEffects(partition.outboxes)]),
      ]))),
    ...(status.zones ? [createSection("Zones", createZoneTable(status.zones))] : []),
    createSection("Nodes", createNodeTable(status), createNote(`A node is down if its heartbeats do not reach ${status.node}, directly or through other nodes.`)));
}

/** @param {NonNullable<Status["zones"]>} zones */
function createZoneTable(zones) {
  return createTable(["Zone", "If it were lost now", "Groups without a majority", "Archive"], zones.map(({ name, survives_loss, failing_groups, archive }) => [
    name, survives_loss ? createBadge("good", "the cluster survives")
      : failing_groups.length > 0 || archive === "stops" ? createBadge("error", "the cluster does not survive") : createBadge("warning", "unknown"),
    failing_groups.join(", ") || "none", archive,
  ]));
}

/** @param {Status} status */
function createNodeTable({ nodes, control, partitions }) {
  return createTable(["Node", "State", "URL", "#Partitions led", "#Current replicas"], nodes.map(({ id, url, liveness = "unknown" }) => {
    const hosted = partitions.filter((partition) => partition.replicas.includes(id));
    const answered = listAnswered(hosted);
    const isPartial = answered.length < hosted.length;
    const currentCount = formatSum(answered.filter((partition) => partition.current_replicas.includes(id)).length, isPartial);
    return [
      id, createGroup(createBadge(LIVENESS_SEVERITIES[liveness], liveness), id === control.leader && createBadge("neutral", "control leader")), createCode(url),
      formatSum(answered.filter((partition) => partition.leader === id).length, isPartial), `${currentCount} of ${hosted.length}`,
    ];
  }));
}

/** @param {Status} status */
function createSummary({ nodes, partitions }) {
  const answered = listAnswered(partitions);
  const isPartial = countUnanswered(partitions) > 0;
  const outboxes = answered.flatMap((partition) => partition.outboxes);
  const upCount = nodes.filter((node) => node.liveness === "up").length;
  const servingCount = answered.filter((partition) => partition.serving).length;
  const degradedCount = answered.filter((partition) => partition.serving && isDegraded(partition)).length;
  const reviewCount = computeSum(outboxes, (outbox) => outbox.needs_review_count + outbox.callback_failed_count);
  const sendCount = computeSum(answered, ({ sends }) => sends.blocked_count + (sends.failed_count ?? 0));
  /** @param {string} label @param {string} value @param {string} href */
  const createTile = (label, value, href, severity = "") =>
    createElement("a", { className: "tile", href }, createElement("span", {}, label), createElement("b", { className: severity }, value));
  return createElement("div", { className: "tiles" },
    createTile("Nodes up", `${upCount} of ${nodes.length}`, "#overview", upCount < nodes.length ? "error" : ""),
    createTile(degradedCount > 0 ? `Partitions serving (${degradedCount} degraded)` : "Partitions serving", `${servingCount} of ${partitions.length}`, "#overview",
      servingCount < partitions.length ? "error" : degradedCount > 0 ? "warning" : ""),
    createTile("Locked entities", formatSum(computeSum(answered, (partition) => partition.lock_count), isPartial), "#locks"),
    createTile("Pending effects", formatSum(countPendingEffects(outboxes), isPartial), "#outbox"),
    createTile("Effects to review", formatSum(reviewCount, isPartial), "#outbox", reviewCount > 0 ? "warning" : ""),
    createTile("Failed or blocked sends", formatSum(sendCount, isPartial), "#overview", sendCount > 0 ? "warning" : ""));
}

/** Includes the results whose callback waits. @param {Outbox[]} outboxes */
function countPendingEffects(outboxes) {
  return computeSum(outboxes, (outbox) => outbox.pending_count + outbox.callback_pending_count);
}

/** @param {PartitionStatus} partition */
function createStateBadge(partition) {
  if (partition.error !== undefined) {
    return createBadge("error", "no answer", partition.error);
  }
  if (partition.halt_reason) {
    return createGroup(createBadge("error", "halted"), partition.halt_reason);
  }
  if (!partition.serving) {
    return createBadge("error", "not serving");
  }
  return isDegraded(partition) ? createBadge("warning", "degraded") : createBadge("good", "serving");
}

/** @param {PartitionStatus & PartitionReport} partition */
function isDegraded(partition) {
  return partition.replicas.some((node) => !partition.current_replicas.includes(node));
}

/** @param {PartitionStatus} partition */
function createReplicaBadges(partition) {
  return createGroup(...partition.replicas.toSorted((a, b) => a.localeCompare(b, "en", { numeric: true })).map((node) => {
    if (partition.error !== undefined) {
      return createBadge("neutral", node);
    }
    return partition.current_replicas.includes(node) ? createBadge(node === partition.leader ? "accent" : "neutral", node) : createBadge("error", `${node} behind`);
  }), partition.non_voter !== undefined &&
    createBadge("warning", `${partition.non_voter.node} no vote${partition.non_voter.current ? "" : ", behind"}`));
}
