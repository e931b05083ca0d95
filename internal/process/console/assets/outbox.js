// The page of the outboxes, the intents that wait for an operator, and the actions on both.

/** @import {Api} from "./api.js" */
/** @import {Intent, Outbox, Status} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { buildPath } from "./api.js";
import { confirmAction } from "./confirm.js";
import { fetchModules } from "./deployments.js";
import {
  createAlert, createBadge, createButton, createCode, createElement, createFieldList, createGroup, createLink, createNote,
  createRoleNote, createSection, createTable, formatNumber, formatTime,
} from "./dom.js";
import { countUnanswered, createMissingWarning, describeEmptyList, formatSum, listAnswered } from "./partial.js";
import { updateChildren } from "./patch.js";
import { computeSum } from "./series.js";
import { describeHold, isRetrying } from "./warnings.js";

/** @typedef {Outbox & {partition: number}} PartitionOutbox */

const PAGE_SIZE = 100;
const COUNT_HEADINGS = ["#Pending", "#Needs review", "#Callback failed", "#Applied", "#Declined"];
/** @type {((outbox: Outbox) => number)[]} */
const COUNT_GETTERS = [
  (outbox) => outbox.pending_count + outbox.callback_pending_count, (outbox) => outbox.needs_review_count, (outbox) => outbox.callback_failed_count,
  (outbox) => outbox.applied_count - (outbox.returned_after_applied_count ?? 0), (outbox) => outbox.declined_count,
];
/** Only payments that finish later have these counts. */
const PAYMENT_COUNTS = /** @type {const} */ ([
  ["neutral", "accepted_count", "accepted"], ["neutral", "returnable_count", "applied, not final"], ["neutral", "returned_count", "returned"],
  ["warning", "unconfirmed_count", "unconfirmed"],
]);

/** @type {Record<string, {action: string, title: string, description: string}[]>} */
const ACTIONS_BY_STATE = {
  needs_review: [
    { action: "resolve_applied", title: "Resolve as applied", description: "Confirm only if the gateway's records show that it applied this key. This cannot be undone." },
    { action: "resolve_declined", title: "Resolve as declined", description: "Confirm only if the gateway's records show that it did not apply this key. The module may then pay again under a new key. This cannot be undone." },
    { action: "resolve_accepted", title: "Resolve as accepted", description: "Confirm if the gateway's records have this key. It is never sent again, and look-ups follow its status. The other resolutions end those look-ups." },
    {
      action: "resend",
      title: "Send again",
      description: "Confirm only if the gateway's records, under every credential that was in use, lack this key. Otherwise it may be paid twice.",
    },
  ],
  callback_failed: [{ action: "retry_callback", title: "Retry callback", description: "Runs the callback again, with the module's active version." }],
};

/** What else an action does to a payment that finishes later. @type {Record<string, string>} */
const TRACKED_DESCRIPTIONS = {
  resolve_applied: "The payment becomes final, and its look-ups end. A later return reaches the module only if an event announces it, and you then resolve that review as declined.",
  resolve_declined: "Its look-ups end. If it has been applied, the module gets it as returned.",
};

/** With arguments, the page shows one outbox. @type {Page} */
export function openOutbox(container, api, [partition, gateway, firstSequence = "0"]) {
  /** Includes those without an intent. The list needs the control group, so the page does not wait for it. @type {string[]} */
  let declaredGateways = [];
  fetchModules(api).then((modules) => (declaredGateways = modules.flatMap((module) => module.versions).flatMap((version) => version.gateways ?? [])), () => {});
  return async ({ status }) => {
    const isPartial = countUnanswered(status.partitions) > 0;
    const outboxes = listAnswered(status.partitions).flatMap(({ id, outboxes }) => outboxes.map((outbox) => ({ ...outbox, partition: id })));
    const selected = outboxes.find((outbox) => String(outbox.partition) === partition && outbox.gateway === gateway);
    /** @param {string} title @param {() => Promise<HTMLElement[]>} createContent */
    const createIntentSection = async (title, createContent) => createSection(title,
      ...(api.hasRole("audit") ? await createContent().catch((error) => [createAlert(error)]) : [createRoleNote("audit", "Intents")]));
    if (!selected && status.partitions[Number(partition)]?.error) {
      updateChildren(container, createMissingWarning(status.partitions),
        createSection("Outbox", createNote(`Unknown: partition ${partition} has not answered.`), createNote(createLink("All outboxes", "#outbox"))));
      return;
    }
    updateChildren(container, createMissingWarning(status.partitions), ...(selected ? [
      createSection("Outbox", createOutboxTable(api, [selected]), createNote(createLink("All outboxes", "#outbox"))),
      await createIntentSection("Review queue", () => createOutboxPage(api, selected, firstSequence)),
      await createIntentSection("Oldest pending intents", async () => [createIntentTable(api, await fetchIntents(api, selected, true), "No intent is pending.")]),
    ] : [
      createSection("Gateways", createGatewayTable(api, status, outboxes, declaredGateways)),
      await createIntentSection("Review queue", () => createReviewQueue(api, outboxes, isPartial)),
      outboxes.length > 0 && createSection("Outboxes", createOutboxTable(api, outboxes)),
    ]));
  };
}

/** @param {Api} api @param {PartitionOutbox} outbox @param {boolean} pending */
async function fetchIntents(api, { partition, gateway }, pending, firstSequence = "0") {
  /** @type {{intents: Intent[]}} */
  const list = await api.fetchDocument(buildPath`/v1/partitions/${partition}/effects?gateway=${gateway}&pending=${pending}&first_sequence=${firstSequence}&limit=${PAGE_SIZE}`);
  return list.intents;
}

/** @param {Api} api @param {PartitionOutbox[]} outboxes @param {boolean} isPartial */
async function createReviewQueue(api, outboxes, isPartial) {
  const countWaiting = (/** @type {Outbox} */ outbox) => outbox.needs_review_count + outbox.callback_failed_count;
  /** @type {Intent[]} */
  const intents = [];
  for (const outbox of outboxes) {
    if (countWaiting(outbox) > 0 && intents.length < PAGE_SIZE) {
      intents.push(...(await fetchIntents(api, outbox, false)).filter((intent) => intent.state in ACTIONS_BY_STATE));
    }
  }
  const waitingCount = computeSum(outboxes, countWaiting);
  return [
    createIntentTable(api, intents, describeEmptyList("No intent waits for an operator.", isPartial)),
    ...(intents.length < waitingCount ? [createNote(`Showing ${intents.length} of ${formatNumber(waitingCount)}. Open an outbox below for the others.`)] : []),
  ];
}

/** @param {Api} api @param {PartitionOutbox} outbox @param {string} firstSequence */
async function createOutboxPage(api, outbox, firstSequence) {
  const intents = await fetchIntents(api, outbox, false, firstSequence);
  const last = intents[PAGE_SIZE - 1];
  const isFirstPage = firstSequence === "0";
  return [
    createIntentTable(api, intents, isFirstPage ? "No intent waits for an operator." : "This page is empty. Earlier pages may have intents."),
    ...(isFirstPage ? [] : [createNote(createLink("First page", buildPath`#outbox/${outbox.partition}/${outbox.gateway}`))]),
    ...(last ? [createNote(createLink("Next page", buildPath`#outbox/${outbox.partition}/${outbox.gateway}/${last.sequence + 1}`))] : []),
  ];
}

/** @param {Api} api @param {Intent[]} intents @param {string} emptyText */
function createIntentTable(api, intents, emptyText) {
  return createTable(["Intent", "Entity", "State", "Last queued", ""], intents.map((intent) => [
    createElement("div", {}, createCode(intent.key), intent.effect ? createNote(`${intent.effect} to ${intent.gateway} · `,
      createLink("command", buildPath`#command/${intent.partition}/${intent.leaf_index}`)) : createNote(`event from ${intent.gateway}`)),
    createElement("span", { className: "wrap" }, intent.entity),
    createElement("div", { className: "wrap" }, createEffectBadge(intent.state), createNote([intent.outcome, intent.detail, intent.callback_error].filter(Boolean).join(": ").replace(/^needs_review: /, "")),
      intent.resend_note && createNote(`Sent again: ${intent.resend_note}`)),
    formatTime(intent.created_at),
    api.hasRole("admin") && createIntentButtons(api, intent),
  ]), emptyText);
}

/** @param {string} state An intent's state, or an outcome. */
export function createEffectBadge(state) {
  return createBadge(["applied", "final"].includes(state) ? "good" : ["declined", "returned"].includes(state) ? "error" : state in ACTIONS_BY_STATE ? "warning" : "neutral", state.replaceAll("_", " "));
}

/** @param {Api} api @param {Intent} intent */
function createIntentButtons(api, { partition, gateway, sequence, key, revision, entity, state, detail, is_tracked, previous_outcome }) {
  const isOffered = (/** @type {{action: string}} */ { action }) => (action === "resolve_accepted" ? is_tracked : action !== "resend" || (!!entity && !previous_outcome));
  return createGroup(...(ACTIONS_BY_STATE[state] ?? []).filter(isOffered).map(({ action, title, description }) => createButton(title, key, () => confirmAction(api, {
    title,
    description: [createFieldList({ Key: createCode(key), Gateway: gateway, Entity: entity, Detail: detail ?? "" }), createElement("p", {}, description),
      ...(is_tracked && TRACKED_DESCRIPTIONS[action] ? [createElement("p", {}, TRACKED_DESCRIPTIONS[action])] : [])],
    noteLabel: state !== "needs_review" ? "" : `Note, which the callback receives as its detail${action === "resend" ? " unless the gateway gives one" : ""}`,
    perform: (operationId, note) => api.postOperation(buildPath`/v1/partitions/${partition}/effects`, operationId, { action, gateway, sequence, key, revision, note }),
  }))));
}

/**
 * A partition that has answered without an outbox is not paused.
 * @param {Api} api @param {PartitionOutbox[]} outboxes @param {{error?: string}[]} partitions Those that the badges cover.
 */
function createDeliveryState(api, outboxes, partitions) {
  const pausedCount = outboxes.filter((outbox) => outbox.paused).length;
  const heldCount = outboxes.filter((outbox) => outbox.hold).length;
  const stoppedCount = outboxes.filter((outbox) => outbox.hold || outbox.paused).length;
  const retryingCount = outboxes.filter((outbox) => isRetrying(outbox, api.getNodeTimeMs())).length;
  const lostCount = computeSum(outboxes, (outbox) => outbox.lost_payment_count ?? 0);
  const lostDecisionCount = computeSum(outboxes, (outbox) => outbox.lost_decision_count ?? 0);
  const unknownCount = countUnanswered(partitions);
  const paymentBadges = PAYMENT_COUNTS.map(([severity, field, text]) => {
    const count = computeSum(outboxes, (outbox) => outbox[field] ?? 0);
    return count > 0 && createBadge(severity, `${formatSum(count, unknownCount > 0)} ${text}`);
  });
  const counts = /** @type {const} */ ([
    ["good", "active", partitions.length - stoppedCount - retryingCount - unknownCount], ["warning", "retrying", retryingCount],
    ["warning", "paused", pausedCount], ["warning", "held", heldCount], ["error", "unknown", unknownCount],
  ]);
  const failed = outboxes.filter((outbox) => outbox.last_error).sort((a, b) => Date.parse(b.last_error_at ?? "") - Date.parse(a.last_error_at ?? ""))[0];
  return createElement("div", {},
    createGroup(
      ...counts.map(([severity, state, count]) => count > 0 && createBadge(severity, count < partitions.length ? `${state} on ${count} of ${partitions.length}` : state)),
      ...paymentBadges,
      lostCount > 0 && createBadge("error", `${formatNumber(lostCount)} lost payments`),
      lostDecisionCount > 0 && createBadge("error", `${formatNumber(lostDecisionCount)} lost decisions`),
      outboxes.some((outbox) => outbox.hold?.refuses_commands) && createBadge("error", "commands are refused"),
      outboxes.some((outbox) => outbox.reconcile_since) && createBadge("warning", "reconciling")),
    ...[...new Set(outboxes.map(describeHold))].map((text) => text && createElement("p", { className: "note wrap" }, text)),
    failed && createElement("p", { className: "note wrap" }, `Last error at ${formatTime(failed.last_error_at ?? 0)}: ${failed.last_error}`));
}

/** @param {Api} api @param {PartitionOutbox[]} outboxes */
function createOutboxTable(api, outboxes) {
  return createTable(["Outbox", "Delivery", ...COUNT_HEADINGS], outboxes.map((outbox) => [
    createLink(`${outbox.gateway}, partition ${outbox.partition}`, buildPath`#outbox/${outbox.partition}/${outbox.gateway}`),
    createDeliveryState(api, [outbox], [{}]), ...COUNT_GETTERS.map((getCount) => getCount(outbox)),
  ]));
}

/** @param {Api} api @param {Status} status @param {PartitionOutbox[]} allOutboxes @param {string[]} declaredGateways */
function createGatewayTable(api, status, allOutboxes, declaredGateways) {
  const isPartial = countUnanswered(status.partitions) > 0;
  const gateways = [...new Set([...declaredGateways, ...allOutboxes.map((outbox) => outbox.gateway)])].sort();
  return createTable(["Gateway", "Delivery", ...COUNT_HEADINGS, ""], gateways.map((gateway) => {
    const outboxes = allOutboxes.filter((outbox) => outbox.gateway === gateway);
    /** @param {string} action @param {string} text @param {string} description */
    const createActionButton = (action, text, description) => createButton(text, gateway, () => confirmAction(api, {
      title: `${text}: ${gateway}`,
      description: [createElement("p", {}, description)],
      isIdempotent: action === "pause" || action === "resume",
      perform: (operationId) => operateEveryPartition(api, status, operationId, { action, gateway }),
    }));
    return [
      gateway, createDeliveryState(api, outboxes, status.partitions),
      ...COUNT_GETTERS.map((getCount) => formatSum(computeSum(outboxes, getCount), isPartial)),
      api.hasRole("admin") && createGroup(
        // A pause that is in force must be repeated until the archive has recorded it.
        createActionButton("pause", "Pause", "Every partition stops making new calls to this gateway. Commands continue."),
        (isPartial || outboxes.some((outbox) => outbox.paused)) && createActionButton("resume", "Resume", "Every partition delivers its pending intents to this gateway."),
        outboxes.some((outbox) => outbox.reconcile_since) && createActionButton("end_reconciliation", "End reconciliation",
          "Intents are then sent without a look-up first. Confirm only once every command that may have been lost has been submitted again.")),
    ];
  }), describeEmptyList("No command has emitted an intent yet.", isPartial));
}

/**
 * Each partition deduplicates operationId for itself, so a retry with the same ID acts only on those that have failed.
 * @param {Api} api @param {Status} status @param {string} operationId @param {object} operation
 */
async function operateEveryPartition(api, { partitions }, operationId, operation) {
  const outcomes = await Promise.allSettled(partitions.map(({ id }) => api.postOperation(buildPath`/v1/partitions/${id}/effects`, operationId, operation)));
  const failures = outcomes.flatMap((outcome, id) => (outcome.status === "rejected" ? [{ id, reason: outcome.reason }] : []));
  if (failures[0]) {
    throw new Error(`Not confirmed by partitions ${failures.map(({ id }) => id).join(", ")}. ${failures[0].reason.message}`);
  }
}
