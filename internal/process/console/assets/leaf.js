// Reads an audit leaf of version 1 or 2, and checks its inclusion proof.

/** @import {Proof, Receipt} from "./documents.js" */
/** @typedef {ReturnType<typeof parseLeaf>} Leaf */

const KIND_NAMES = ["", "command", "decision", "participant", "effect result", "activation", "operator action", "epoch", "effect results"];
const SHORT_LEAF_BYTES = 188;
const LONG_LEAF_BYTES = 230;
const SECTION_HEADER_BYTES = 3;
const DECISION_TAG = 1;
const CALLEES_TAG = 2;
const REFERENCE_TAG = 3;
const RESULTS_TAG = 4;
const CALLER_TAG = 5;
const OUTCOME_NAMES = ["", "applied", "declined", "needs_review", "accepted", "returned", "final"];

/** @param {string} base64 */
function decodeBase64(base64) {
  return Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
}

/** @param {Uint8Array} bytes */
function encodeHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {string} hex */
async function hashHex(hex) {
  const bytes = Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  return encodeHex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)));
}

/** Returns the bodies of a leaf's sections by tag. @param {Uint8Array} bytes @returns {Map<number, Uint8Array>} */
function splitSections(bytes) {
  const sections = new Map();
  const view = new DataView(bytes.buffer);
  if (bytes[0] === 2 && bytes.length > SHORT_LEAF_BYTES) {
    for (let offset = SHORT_LEAF_BYTES; offset < bytes.length;) {
      const body = new Uint8Array(bytes.buffer, offset + SECTION_HEADER_BYTES, view.getUint16(offset + 1));
      sections.set(view.getUint8(offset), body);
      offset = body.byteOffset + body.length;
    }
  } else if (bytes[0] !== 1 || (bytes.length !== SHORT_LEAF_BYTES && bytes.length !== LONG_LEAF_BYTES)) {
    throw new Error(`the leaf has version ${bytes[0]} and ${bytes.length} bytes, expected version 1 and ${SHORT_LEAF_BYTES} or ${LONG_LEAF_BYTES} bytes, or version 2`);
  } else if (bytes.length === LONG_LEAF_BYTES) {
    sections.set(DECISION_TAG, bytes.subarray(SHORT_LEAF_BYTES));
  }
  return sections;
}

/** Takes the subject, the tenant and the roles, each after its length. @param {Uint8Array | undefined} section */
function formatCaller(section) {
  if (!section) return undefined;
  const fields = [];
  for (let offset = 0; offset < section.length;) {
    const start = offset + 1;
    offset = start + (section[offset] ?? 0);
    fields.push(new TextDecoder().decode(section.subarray(start, offset)));
  }
  const [subject, tenant, ...roles] = fields;
  return `${subject}${tenant ? `, tenant ${tenant}` : ""}, roles ${roles.join(" ")}`;
}

/** @param {string} base64 */
export function parseLeaf(base64) {
  const bytes = decodeBase64(base64);
  const sections = splitSections(bytes);
  const decisionOffset = sections.get(DECISION_TAG)?.byteOffset;
  const referenceOffset = sections.get(REFERENCE_TAG)?.byteOffset;
  const view = new DataView(bytes.buffer);
  return {
    kind: KIND_NAMES[view.getUint8(1)] ?? "unknown",
    partition: view.getUint16(2),
    epoch: String(view.getBigUint64(4)),
    log_index: Number(view.getBigUint64(12)),
    timeMs: Number(view.getBigInt64(20) / 1_000_000n),
    command_id: encodeHex(bytes.subarray(28, 44)).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
    code_hash: encodeHex(bytes.subarray(44, 76)),
    callee_code_hashes: [...encodeHex(sections.get(CALLEES_TAG) ?? new Uint8Array()).match(/.{64}/g) ?? []],
    reference_version: referenceOffset ? Number(view.getBigUint64(referenceOffset)) : 0,
    results: [...encodeHex(sections.get(RESULTS_TAG) ?? new Uint8Array()).match(/.{32}/g) ?? []].map((id) => (
      { intent_leaf_index: parseInt(id.slice(0, 14), 16), outcome: OUTCOME_NAMES[parseInt(id.slice(14, 16), 16)] ?? "unknown" })),
    caller: formatCaller(sections.get(CALLER_TAG)),
    decision: decisionOffset ? { partition: view.getUint16(decisionOffset), leaf_index: Number(view.getBigUint64(decisionOffset + 2)) } : undefined,
  };
}

/** Returns the root to which the inclusion path leads, as in RFC 6962, or "" if its length is wrong. @param {Proof} proof */
async function computeRoot(proof) {
  let hash = await hashHex(`00${encodeHex(decodeBase64(proof.leaf))}`);
  const siblings = [...proof.inclusion_path];
  for (let index = BigInt(proof.leaf_index), lastIndex = BigInt(proof.tree_size - 1); lastIndex > 0n; index >>= 1n, lastIndex >>= 1n) {
    const isRightChild = index % 2n === 1n;
    if (isRightChild || index < lastIndex) {
      const sibling = siblings.shift();
      if (!sibling) {
        return "";
      }
      hash = await hashHex(isRightChild ? `01${sibling}${hash}` : `01${hash}${sibling}`);
    }
  }
  return siblings.length === 0 ? hash : "";
}

/**
 * Returns the names of the fields in which proof differs from receipt or, without one, from itself. It checks no signature.
 * @param {Proof} proof @param {Receipt} [receipt]
 */
export async function listMismatches(proof, receipt) {
  const proven = { ...parseLeaf(proof.leaf), leaf_index: proof.leaf_index, tree_size: proof.tree_size, audit_root: await computeRoot(proof) };
  const claimed = { ...proven, partition: proof.partition, audit_root: proof.audit_root, ...receipt };
  const fields = /** @type {const} */ (["command_id", "partition", "epoch", "log_index", "leaf_index", "tree_size", "audit_root", "code_hash"]);
  return fields.filter((field) => claimed[field] !== proven[field]);
}
