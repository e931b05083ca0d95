// The page that follows one command from its receipt to its code, proof and effects.

/** @import {Api} from "./api.js" */
/** @import {Proof, Receipt} from "./documents.js" */
/** @import {Leaf} from "./leaf.js" */
/** @import {Page} from "./main.js" */
/** @import {PastedText} from "./outcome.js" */
import { buildPath } from "./api.js";
import { createVersionBadge, fetchModules } from "./deployments.js";
import {
  createAlert, createBadge, createButton, createCode, createElement, createFieldList, createGroup, createLink, createNote, createSection, createTable,
  formatNumber, formatTime,
} from "./dom.js";
import { createEffectSection } from "./effect_trace.js";
import { listMismatches, parseLeaf } from "./leaf.js";
import { createEffectBadge } from "./outbox.js";
import { describeOutcome } from "./outcome.js";

const EFFECT_KEY_PATTERN = /^[a-z2-7]{32}$/;
const RECEIPT_FIELD_TYPES = {
  command_id: "string", partition: "number", epoch: "string", log_index: "number", leaf_index: "number", tree_size: "number", audit_root: "string", code_hash: "string",
};

/** With arguments, the page begins with that leaf. A home entity never goes into the page's address. @type {Page} */
export function openCommand(container, api, [partition, leafIndex]) {
  let steps = createElement("div");
  /** Removes the steps, which no longer describe the forms' text. @param {...HTMLElement} children */
  const resetSteps = (...children) => {
    const previous = steps;
    previous.replaceWith((steps = createElement("div", { className: "steps" }, ...children)));
    return steps;
  };
  /** @param {() => Promise<{address: string, sections: HTMLElement[]}>} loadSteps */
  const showSteps = async (loadSteps) => {
    const loading = resetSteps(createNote("Loading…"));
    const { address, sections } = await loadSteps().catch((error) => ({ address: "", sections: [createAlert(error)] }));
    loading.replaceChildren(...sections);
    if (loading.isConnected && address) {
      history.replaceState(null, "", address);
    }
  };
  const clearCommand = () => {
    resetSteps();
    if (location.hash !== "#command") {
      history.pushState(null, "", "#command");
    }
  };
  /** @param {() => Promise<[Receipt, PastedText?]>} loadReceipt @param {string} buttonText @param {...HTMLElement} fields */
  const createForm = (loadReceipt, buttonText, ...fields) => createElement("form", {
    oninput: clearCommand,
    onsubmit: (event) => {
      event.preventDefault();
      clearCommand();
      void showSteps(async () => {
        const [receipt, pastedText] = await loadReceipt();
        return createSteps(api, buildPath`/v1/partitions/${receipt.partition}/proofs/${receipt.leaf_index}?tree_size=${receipt.tree_size}`, receipt, pastedText);
      });
    },
  }, ...fields, createElement("button", { className: "primary" }, buttonText));

  if (!api.hasRole("audit", api.token.modules?.[0])) {
    container.append(createSection("Follow a command", createNote("Receipts and proofs need a token with the role ", createCode("audit"), ".")));
    return () => {};
  }
  const pasted = createElement("textarea", { required: true, rows: 5, spellcheck: false, autocomplete: "off", placeholder: '{"receipt": {"command_id": …}}' });
  const request = createElement("textarea", { rows: 2, spellcheck: false, autocomplete: "off" });
  const commandId = createElement("input", { required: true, spellcheck: false, autocomplete: "off", placeholder: "01946f3a-7c00-7abc-8def-0123456789ab" });
  const home = createElement("input", { required: true, spellcheck: false, autocomplete: "off", placeholder: "member:r05/M17" });
  container.append(
    createSection("Follow a command", createElement("div", { className: "columns" },
      createForm(async () => [parseReceipt(pasted.value), { response: pasted.value.trim(), request: request.value.trim() }], "Follow receipt",
        createElement("label", {}, "Receipt, or the whole response", pasted), createElement("label", {}, "Request (optional)", request)),
      createForm(async () => [await fetchReceipt(api, commandId.value.trim(), home.value.trim())], "Find receipt",
        createElement("label", {}, "Command ID", commandId), createElement("label", {}, "Home entity", home)))),
    steps);
  if (partition && leafIndex) {
    void showSteps(() => createSteps(api, buildPath`/v1/partitions/${partition}/proofs/${leafIndex}`));
  }
  return () => {};
}

/** @param {Api} api @param {string} commandId @param {string} home @returns {Promise<Receipt>} */
function fetchReceipt(api, commandId, home) {
  if (EFFECT_KEY_PATTERN.test(commandId)) {
    throw new Error("This is an effect's idempotency key, not a command ID. Find it with 'quorate effects payments KEY' once the gateway has accepted it, and before that on the page Outbox.");
  }
  return api.fetchDocument(buildPath`/v1/receipts/${commandId}?home=${home}`);
}

/** @param {string} text @returns {Receipt} */
function parseReceipt(text) {
  let parsed;
  try {
    parsed = JSON.parse(text.trim());
  } catch {
    throw new Error("The text is not JSON, expected a receipt or a response with one.");
  }
  const receipt = parsed?.receipt ?? parsed;
  for (const [field, type] of Object.entries(RECEIPT_FIELD_TYPES)) {
    if (typeof receipt?.[field] !== type) {
      throw new Error(`The receipt's field ${field} is missing, or is not a ${type}.`);
    }
  }
  return receipt;
}

/** @param {Api} api @param {string} proofPath @param {Receipt} [receipt] @param {PastedText} [pastedText] */
async function createSteps(api, proofPath, receipt, pastedText) {
  /** @type {Proof} */
  const proof = await api.fetchDocument(proofPath);
  const mismatches = await listMismatches(proof, receipt);
  if (mismatches.length > 0) {
    throw new Error(`The proof does not match ${receipt ? "the receipt" : "its leaf"} in: ${mismatches.join(", ")}.`);
  }
  const leaf = parseLeaf(proof.leaf);
  const outcome = (leaf.kind === "command" || leaf.kind === "decision") && await describeOutcome(api, proof, pastedText);
  const sections = [
    ...receipt?.is_home_unverified ? [createNote("The archive has lost this command's entry, so only its ID is verified, and not its home entity.")] : [],
    createReceiptSection(leaf, proof, receipt !== undefined),
    createSection("Code version", await describeCode(api, leaf.code_hash).catch(createAlert)),
    ...await Promise.all(leaf.callee_code_hashes.map(async (codeHash, index) =>
      createSection(`Called module ${index + 1}`, await describeCode(api, codeHash).catch(createAlert)))),
    createProofSection(proof, outcome),
    leaf.kind === "effect results" ? createResultSection(leaf)
      : createEffectSection(api, proof, leaf, leaf.kind === "effect result" ? "Effects that this result's callback emitted" : "Payouts and other effects"),
  ];
  return { address: buildPath`#command/${proof.partition}/${proof.leaf_index}`, sections };
}

/** Lists the results that share leaf. Their callbacks have emitted nothing. @param {Leaf} leaf */
function createResultSection({ partition, results }) {
  return createSection("Results in this leaf", createTable(["Intent committed in", "Outcome"], results.map(({ intent_leaf_index, outcome }) =>
    [createLink(`leaf ${intent_leaf_index}`, buildPath`#command/${partition}/${intent_leaf_index}`), createEffectBadge(outcome)])));
}

/** @param {Leaf} leaf @param {Proof} proof @param {boolean} hasReceipt */
function createReceiptSection({ kind, command_id, partition, epoch, log_index, timeMs, decision, reference_version, caller }, proof, hasReceipt) {
  return createSection(hasReceipt ? "Receipt" : `Audit leaf: ${kind}`, createFieldList({
    "Command ID": kind.startsWith("effect result") ? undefined : createCode(command_id),
    Time: formatTime(timeMs),
    Caller: caller,
    Position: `partition ${partition}, leaf ${proof.leaf_index}, log index ${log_index}`,
    Epoch: createCode(epoch),
    "Reference version": reference_version ? String(reference_version) : undefined,
    "Handler ran at": decision && createLink(`partition ${decision.partition}, leaf ${decision.leaf_index}`, buildPath`#command/${decision.partition}/${decision.leaf_index}`),
  }));
}

/** @param {Api} api @param {string} codeHash */
async function describeCode(api, codeHash) {
  for (const module of await fetchModules(api)) {
    const version = module.versions.find((version) => version.code_hash === codeHash);
    if (version) {
      return createFieldList({
        Module: createGroup(createLink(module.name, "#deployments"), `version ${module.versions.indexOf(version) + 1}`, createVersionBadge(module, codeHash)),
        "Code hash": createCode(codeHash),
        Deployed: formatTime(version.deployed_at),
      });
    }
  }
  return /^0+$/.test(codeHash) ? createNote("The leaf names no code.") : createNote("The catalog has no version with code hash ", createCode(codeHash), ".");
}

/** @param {Proof} proof @param {HTMLElement | false} outcome */
function createProofSection(proof, outcome) {
  const fileName = `proof-${proof.partition}-${proof.leaf_index}.json`;
  const signers = Array.from(proof.checkpoint.matchAll(/^— (\S+) /gm), (match) => match[1]);
  const downloadProof = () => {
    const href = URL.createObjectURL(new Blob([JSON.stringify(proof, null, 2)], { type: "application/json" }));
    createElement("a", { href, download: fileName }).click();
    URL.revokeObjectURL(href);
  };
  return createSection("Proof", createFieldList({
    Outcome: outcome,
    Inclusion: createGroup(createBadge("neutral", "included"), `This browser recomputed the root of ${formatNumber(proof.tree_size)} leaves from ${proof.inclusion_path.length} hashes.`),
    "Audit root": createCode(proof.audit_root),
    Checkpoint: `Has signatures of ${signers.join(", ")}. Only your own trust root can verify them:`,
    "Verify offline": createGroup(createButton("Download proof", "", downloadProof), createCode(`quorate audit verify --trust-root trust-root ${fileName}`)),
  }));
}
