import type { Caller, Proof, Receipt, Rejection } from "../documents.js";
import { ProofError } from "../errors.js";
import { decodeBase64 } from "./bytes.js";
import { verifyChain, verifyCheckpoint } from "./checkpoint.js";
import { confirmOutcome, confirmRequest } from "./content.js";
import { validateProof } from "./document.js";
import { confirmEffectResult } from "./effect-result.js";
import { parseLeaf, type Leaf } from "./leaf.js";
import { verifyCode } from "./manifest.js";
import { isConsistent, isIncluded } from "./merkle.js";
import { parseVerifier, type Verifier } from "./note.js";

const zeroHash = "0".repeat(64);

/** What a proof must also match. Each defined field is checked. */
export interface Expectation {
  receipt?: Receipt | undefined;
  /** An object or JSON text. Required with `result` or `rejection`, since it identifies the handler. */
  request?: object | string | undefined;
  result?: unknown;
  rejection?: Rejection | undefined;
}

/** What a valid proof establishes. */
export interface VerifiedProof {
  /** What the leaf records, such as "command". */
  kind: string;
  commandId: string;
  partition: number;
  epoch: bigint;
  logIndex: number;
  leafIndex: number;
  /** The time that the handler saw. */
  time: Date;
  codeHash: string;
  /** The version of the reference tables that the command has read or created, or 0. */
  referenceVersion: number;
  /** Undefined for a participant, whose decision names it, if no client has caused the run, and below protocol 4. */
  caller: Caller | undefined;
  /** Undefined if the leaf names no code. */
  module: string | undefined;
  /** The other modules that ran, in the order of their first calls. */
  callees: { module: string; codeHash: string }[];
  /** Undefined unless a request was confirmed. */
  command: string | undefined;
  /** `origin` and `checkpointSize` identify the checkpoint, which `signatureCount` of `memberCount` nodes have signed. */
  origin: string;
  checkpointSize: number;
  signatureCount: number;
  memberCount: number;
}

/** Verifies a cluster's proofs offline. */
export class TrustRoot {
  readonly #authority: Verifier;

  /** `content` is that of the cluster's `trust-root` file. */
  constructor(content: string) {
    this.#authority = parseVerifier("trust root", content.trim());
  }

  /** Checks every field of proof and of expected, and that a majority of the partition's nodes has signed. Throws a ProofError. */
  verifyProof(proof: Proof, expected: Expectation = {}): VerifiedProof {
    validateProof(proof);
    const encodedLeaf = decodeBase64("leaf", proof.leaf);
    const leaf = parseLeaf(encodedLeaf);
    if (leaf.partition !== proof.partition) throw new ProofError(`partition is ${proof.partition}, but the leaf names ${leaf.partition}`);
    if (leaf.codeHash !== proof.code_hash) throw new ProofError(`code_hash is ${proof.code_hash}, but the leaf names ${leaf.codeHash}`);
    const tree = { size: proof.tree_size, root: decodeHash(proof.audit_root) };
    if (!isIncluded(encodedLeaf, proof.leaf_index, tree.size, proof.inclusion_path.map(decodeHash), tree.root)) {
      throw new ProofError("inclusion_path does not lead from the leaf to audit_root");
    }
    const members = verifyChain(this.#authority, leaf.partition, proof.membership_chain);
    const checkpoint = verifyCheckpoint(this.#authority, leaf.partition, members, proof.checkpoint);
    if (!isConsistent(tree, checkpoint, proof.consistency_path.map(decodeHash))) {
      throw new ProofError("consistency_path does not lead from audit_root to the checkpoint's root");
    }
    const manifest = leaf.codeHash === zeroHash && !proof.code ? undefined : verifyCode(proof.code, leaf.codeHash);
    const callees = verifyCallees(proof, leaf);

    if (expected.receipt) compareReceipt(expected.receipt, proof, leaf);
    const handler = expected.request === undefined ? undefined : confirmRequest(leaf, manifest, expected.request);
    if (expected.result !== undefined || expected.rejection) {
      if (!handler) throw new TypeError("request is required to confirm a result or rejection; pass { ...response, request } or { receipt }");
      confirmOutcome(leaf, handler, expected.result, expected.rejection);
    }
    return {
      kind: leaf.kind, commandId: leaf.commandId, partition: leaf.partition, epoch: leaf.epoch, logIndex: Number(leaf.logIndex),
      leafIndex: proof.leaf_index, time: new Date(Number(leaf.unixNanos / 1_000_000n)), codeHash: leaf.codeHash,
      module: manifest?.module, callees, command: handler?.name, referenceVersion: leaf.referenceVersion, caller: leaf.caller,
      origin: checkpoint.origin, checkpointSize: checkpoint.size, signatureCount: checkpoint.signatureCount, memberCount: members.length,
    };
  }

  /**
   * Verifies the proofs of the leaf that committed an intent and of a leaf with its result, and returns the outcome
   * for the idempotency key: "applied", "declined" or "needs_review". A payment that finishes later has a leaf for each status, so also "accepted",
   * "returned" or "final", and its "applied" does not rule out a later return. The leaves must have one epoch, or the proofs one origin. Throws a ProofError.
   */
  verifyEffectResult(intentProof: Proof, resultProof: Proof, key: string): string {
    const intent = this.verifyProof(intentProof);
    const result = this.verifyProof(resultProof);
    // A result names its intent's leaf only by index, which a command in discarded history can have too.
    if (intent.epoch !== result.epoch && intent.origin !== result.origin) {
      throw new ProofError(`the leaves of the epochs ${intent.epoch} and ${result.epoch} may be in different histories; fetch both proofs again, so that they have one origin`);
    }
    return confirmEffectResult(parseLeaf(decodeBase64("leaf", resultProof.leaf)), parseLeaf(decodeBase64("leaf", intentProof.leaf)), intentProof.leaf_index, key);
  }
}

function verifyCallees({ callees = [] }: Proof, leaf: Leaf): VerifiedProof["callees"] {
  const expectedCount = leaf.calleeCodeHashes.length;
  if (callees.length !== expectedCount) throw new ProofError(`callees has ${callees.length} elements, but the leaf names ${expectedCount}`);
  return callees.map(({ module, code_hash: codeHash, code }, index) => {
    const expectedHash = leaf.calleeCodeHashes[index];
    if (codeHash !== expectedHash) throw new ProofError(`callees[${index}].code_hash is ${codeHash}, but the leaf names ${expectedHash}`);
    if (verifyCode(code, codeHash).module !== module) throw new ProofError(`callees[${index}].module is not the name in its manifest`);
    return { module, codeHash };
  });
}

function decodeHash(hex: string): Buffer {
  return Buffer.from(hex, "hex");
}

function compareReceipt(receipt: Receipt, proof: Proof, leaf: Leaf): void {
  const proved: Receipt = {
    command_id: leaf.commandId, partition: leaf.partition, epoch: String(leaf.epoch), log_index: Number(leaf.logIndex),
    leaf_index: proof.leaf_index, tree_size: proof.tree_size, audit_root: proof.audit_root, code_hash: leaf.codeHash,
  };
  for (const name of Object.keys(proved) as (keyof Receipt)[]) {
    if (receipt[name] !== proved[name]) throw new ProofError(`proof and receipt differ in ${name}`);
  }
}
