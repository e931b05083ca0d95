// The chain of signatures from the audit authority, through the memberships, to a checkpoint.
import { ProofError } from "../errors.js";
import { computeHash, decodeBase64 } from "./bytes.js";
import type { Tree } from "./merkle.js";
import { openNote, parseVerifier, type SignedNote, type Verifier } from "./note.js";

const membershipPattern = /^quorate membership v1\n(\S+)\n(0|[1-9]\d*)\n([\da-f]{64})\n((?:n[1-9]\d{0,4} \S+\n){1,64})$/;
const checkpointPattern = /^((\S+)\/v1\/(0|[1-9]\d*)\/\d+\/\d+\/[\da-f]{64})\n([1-9]\d{0,14})\n(\S{43}=)\n$/;

export interface Checkpoint extends Tree {
  origin: string;
  signatureCount: number;
}

/** Returns the members of the last membership in chain, which begins with one that authority has signed. */
export function verifyChain(authority: Verifier, partition: number, chain: readonly string[]): Verifier[] {
  let members = [authority];
  let parentText: string | undefined;
  for (const [index, note] of chain.entries()) {
    const subject = `membership_chain[${index}]`;
    const { text } = openMajorityNote(subject, note, members, index === 0 ? "the trust root" : "a majority");
    const [, authorityName, namedPartition, parentHash, memberLines] = membershipPattern.exec(text) ?? [];
    if (memberLines === undefined) throw new ProofError(`${subject} is not a membership of version 1`);
    checkScope(subject, authorityName, namedPartition, authority, partition);
    if (parentText !== undefined && parentHash !== computeHash(parentText).toString("hex")) {
      throw new ProofError(`${subject} does not name the preceding membership as its parent`);
    }
    members = parseMembers(subject, memberLines);
    parentText = text;
  }
  return members;
}

/** Checks that note is a checkpoint of partition, signed by a majority of members. */
export function verifyCheckpoint(authority: Verifier, partition: number, members: readonly Verifier[], note: string): Checkpoint {
  const { text, signatureCount } = openMajorityNote("checkpoint", note, members, "a majority");
  const [, origin, authorityName, namedPartition, size, root] = checkpointPattern.exec(text) ?? [];
  if (origin === undefined || root === undefined) throw new ProofError("checkpoint is not an origin of version 1, a tree size and a root");
  checkScope("checkpoint", authorityName, namedPartition, authority, partition);
  return { origin, signatureCount, size: Number(size), root: decodeBase64("root of checkpoint", root) };
}

function openMajorityNote(subject: string, note: string, members: readonly Verifier[], signers: string): SignedNote {
  const opened = openNote(subject, note, members);
  if (opened.signatureCount <= members.length / 2) {
    throw new ProofError(`${subject} is not signed by ${signers}: ${opened.signatureCount} of ${members.length} keys have signed`);
  }
  return opened;
}

function checkScope(subject: string, authorityName: string | undefined, namedPartition: string | undefined, authority: Verifier, partition: number): void {
  if (authorityName !== authority.name || namedPartition !== String(partition)) {
    throw new ProofError(`${subject} is of partition ${namedPartition} of ${authorityName}, expected partition ${partition} of ${authority.name}`);
  }
}

function parseMembers(subject: string, lines: string): Verifier[] {
  let previousNumber = 0;
  return lines.trimEnd().split("\n").map((line) => {
    const [node = "", key = ""] = line.split(" ");
    if (Number(node.slice(1)) <= previousNumber) throw new ProofError(`${subject} does not list its members in ascending order`);
    previousNumber = Number(node.slice(1));
    return parseVerifier(`member ${node} of ${subject}`, key);
  });
}
