import { ProofError } from "../errors.js";

const shortLeafBytes = 188;
const longLeafBytes = 230;
const kindNames = ["command", "decision", "participant", "effect_result", "activation", "operation", "epoch"];

export interface Leaf {
  kind: string;
  partition: number;
  epoch: bigint;
  logIndex: bigint;
  unixNanos: bigint;
  commandId: string;
  codeHash: string;
  salt: Buffer;
  requestDigest: Buffer;
  resultDigest: Buffer;
}

/** Parses a leaf of format version 1. */
export function parseLeaf(encoded: Buffer): Leaf {
  if (encoded.length !== shortLeafBytes && encoded.length !== longLeafBytes) {
    throw new ProofError(`leaf has ${encoded.length} bytes, expected ${shortLeafBytes} or ${longLeafBytes}`);
  }
  if (encoded[0] !== 1) throw new ProofError(`leaf has version ${encoded[0]}, expected 1`);
  return {
    kind: kindNames[encoded.readUInt8(1) - 1] ?? String(encoded[1]),
    partition: encoded.readUInt16BE(2),
    epoch: encoded.readBigUInt64BE(4),
    logIndex: encoded.readBigUInt64BE(12),
    unixNanos: encoded.readBigInt64BE(20),
    commandId: encoded.toString("hex", 28, 44).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
    codeHash: encoded.toString("hex", 44, 76),
    salt: encoded.subarray(76, 92),
    requestDigest: encoded.subarray(92, 124),
    resultDigest: encoded.subarray(124, 156),
  };
}
