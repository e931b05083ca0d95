import type { Caller } from "../documents.js";
import { ProofError } from "../errors.js";

const shortLeafBytes = 188;
const longLeafBytes = 230;
const sectionHeaderBytes = 3;
const calleesTag = 2;
const referenceTag = 3;
const resultsTag = 4;
const callerTag = 5;
const resultIdBytes = 16;
const kindNames = ["command", "decision", "participant", "effect_result", "activation", "operation", "epoch", "effect_results", "expiry"];
const outcomeNames = ["applied", "declined", "needs_review", "accepted", "returned", "final"];

export interface Leaf {
  kind: string;
  partition: number;
  epoch: bigint;
  logIndex: bigint;
  unixNanos: bigint;
  commandId: string;
  codeHash: string;
  calleeCodeHashes: string[];
  referenceVersion: number;
  caller: Caller | undefined;
  salt: Buffer;
  requestDigest: Buffer;
  resultDigest: Buffer;
  /** The mask of the key of this leaf's first intent, in a leaf of kind "effect_results". */
  keyMask: bigint;
  effectResults: RecordedResult[];
}

export interface RecordedResult {
  intentLeafIndex: number;
  outcome: string;
  /** The first 8 bytes of the decoded idempotency key. They are masked in a leaf of kind "effect_results". */
  keyBytes: bigint;
}

function parseResults(ids: Buffer): RecordedResult[] {
  if (ids.length % resultIdBytes !== 0) throw new ProofError(`leaf section ${resultsTag} has ${ids.length} bytes, expected a multiple of ${resultIdBytes}`);
  return Array.from({ length: ids.length / resultIdBytes }, (_, index) => {
    const id = ids.subarray(index * resultIdBytes);
    return { intentLeafIndex: Number(id.readBigUInt64BE() >> 8n), outcome: outcomeNames[id.readUInt8(7) - 1] ?? String(id[7]), keyBytes: id.readBigUInt64BE(8) };
  });
}

/** Parses the subject, the tenant and the roles, each after its length in one byte. */
function parseCaller(section: Buffer | undefined): Caller | undefined {
  if (!section) return undefined;
  const fields: string[] = [];
  for (let offset = 0; offset < section.length; ) {
    const start = offset + 1;
    offset = start + section.readUInt8(offset);
    if (offset > section.length || (offset === start && fields.length !== 1)) throw new ProofError(`field ${fields.length} of the caller is truncated or empty`);
    fields.push(section.toString("utf8", start, offset));
  }
  const [subject, tenant, ...roles] = fields;
  if (subject === undefined || tenant === undefined) throw new ProofError("the caller lacks its subject or its tenant");
  return tenant === "" ? { subject, roles } : { subject, tenant, roles };
}

/** Returns the bodies of the sections of a leaf of version 2, by tag. */
function splitSections(encoded: Buffer): Map<number, Buffer> {
  const sections = new Map<number, Buffer>();
  let previousTag = 0;
  for (let offset = shortLeafBytes; offset < encoded.length; ) {
    const tag = encoded.readUInt8(offset);
    const start = offset + sectionHeaderBytes;
    offset = start > encoded.length ? start : start + encoded.readUInt16BE(offset + 1);
    if (offset > encoded.length || tag <= previousTag) throw new ProofError(`leaf section ${tag} is truncated or out of order`);
    sections.set(tag, encoded.subarray(start, offset));
    previousTag = tag;
  }
  return sections;
}

/** Parses a leaf of format version 1 or 2. */
export function parseLeaf(encoded: Buffer): Leaf {
  const hasSections = encoded[0] === 2 && encoded.length > shortLeafBytes;
  if (!hasSections && encoded.length !== shortLeafBytes && encoded.length !== longLeafBytes) {
    throw new ProofError(`leaf has ${encoded.length} bytes, expected ${shortLeafBytes} or ${longLeafBytes}`);
  }
  if (!hasSections && encoded[0] !== 1) throw new ProofError(`leaf has version ${encoded[0]}, expected 1, or 2 with sections`);
  const sections = hasSections ? splitSections(encoded) : new Map<number, Buffer>();
  const reference = sections.get(referenceTag) ?? Buffer.alloc(8);
  if (reference.length !== 8) throw new ProofError(`leaf section ${referenceTag} has ${reference.length} bytes, expected 8`);
  const kind = kindNames[encoded.readUInt8(1) - 1] ?? String(encoded[1]);
  return {
    kind,
    partition: encoded.readUInt16BE(2),
    epoch: encoded.readBigUInt64BE(4),
    logIndex: encoded.readBigUInt64BE(12),
    unixNanos: encoded.readBigInt64BE(20),
    commandId: encoded.toString("hex", 28, 44).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
    codeHash: encoded.toString("hex", 44, 76),
    calleeCodeHashes: sections.get(calleesTag)?.toString("hex").match(/.{1,64}/g) ?? [],
    referenceVersion: Number(reference.readBigUInt64BE()),
    caller: parseCaller(sections.get(callerTag)),
    salt: encoded.subarray(76, 92),
    requestDigest: encoded.subarray(92, 124),
    resultDigest: encoded.subarray(124, 156),
    keyMask: encoded.readBigUInt64BE(172),
    effectResults: parseResults(kind === "effect_result" ? encoded.subarray(28, 44) : (sections.get(resultsTag) ?? Buffer.alloc(0))),
  };
}
