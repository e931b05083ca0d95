import type { Proof } from "../documents.js";
import { ProofError } from "../errors.js";
import { isObject, parseJSON } from "../json.js";

const maxChainLength = 131_072;
/** Above the length of any path in a tree of 2^64 leaves. */
const maxPathLength = 128;

type Check = (value: unknown) => boolean;

const isString: Check = (value) => typeof value === "string";
const isIndex: Check = (value) => Number.isSafeInteger(value) && (value as number) >= 0;
const isHash: Check = (value) => typeof value === "string" && /^[\da-f]{64}$/.test(value);
const isPath: Check = (value) => Array.isArray(value) && value.length <= maxPathLength && value.every(isHash);
const isCode: Check = (value) => isObject(value) && Object.keys(value).length === 2 && isString(value.preimage) && isString(value.manifest);
const isCallee: Check = (value) =>
  isObject(value) && Object.keys(value).length === 3 && isString(value.module) && isHash(value.code_hash) && isCode(value.code);

const fieldChecks: Record<keyof Proof, [Check, expected: string]> = {
  version: [(value) => value === 1, "1"],
  partition: [isIndex, "a non-negative integer"],
  leaf_index: [isIndex, "a non-negative integer"],
  tree_size: [isIndex, "a non-negative integer"],
  leaf: [isString, "a string"],
  code_hash: [isHash, "a hash"],
  audit_root: [isHash, "a hash"],
  inclusion_path: [isPath, "a list of hashes"],
  consistency_path: [isPath, "a list of hashes"],
  checkpoint: [isString, "a string"],
  membership_chain: [
    (value) => Array.isArray(value) && value.length > 0 && value.length <= maxChainLength && value.every(isString),
    `a list of 1 to ${maxChainLength} strings`,
  ],
  code: [(value) => value === undefined || isCode(value), "an object of preimage and manifest"],
  callees: [(value) => value === undefined || (Array.isArray(value) && value.every(isCallee)), "a list of objects of module, code_hash and code"],
};

/** Checks the shape of a proof. It refuses unknown keys, which no signature covers. */
export function validateProof(document: unknown): Proof {
  if (!isObject(document)) throw new ProofError("proof is not a JSON object");
  for (const [name, [isValid, expected]] of Object.entries(fieldChecks)) {
    if (!isValid(Object.hasOwn(document, name) ? document[name] : undefined)) throw new ProofError(`field ${name} is not ${expected}`);
  }
  for (const name in document) {
    if (!Object.hasOwn(fieldChecks, name)) throw new ProofError(`field ${JSON.stringify(name.slice(0, 64))} is unknown`);
  }
  return document as unknown as Proof;
}

/** Parses the JSON text of a proof, without verifying it. Throws a ProofError. */
export function parseProof(text: string): Proof {
  let document: unknown;
  try {
    document = parseJSON(text);
  } catch (cause) {
    throw new ProofError("proof is not valid JSON, or gives one key two values", { cause });
  }
  return validateProof(document);
}
