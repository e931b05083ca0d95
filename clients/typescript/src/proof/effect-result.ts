// Confirms the outcome of an effect against the leaf of its intent and that of its result.
import { ProofError } from "../errors.js";
import type { Leaf } from "./leaf.js";

const keyAlphabet = "abcdefghijklmnopqrstuvwxyz234567";
/** The 8 bytes of a key in a leaf determine this many of its characters. */
const keyPrefixLength = 12;

function formatKeyPrefix(keyBytes: bigint): string {
  return Array.from({ length: keyPrefixLength }, (_, index) => keyAlphabet[Number((keyBytes >> BigInt(59 - 5 * index)) & 31n)]).join("");
}

/** Returns the outcome that leaf records for the intent with key. intentLeaf, at intentLeafIndex, has committed it. */
export function confirmEffectResult(leaf: Leaf, intentLeaf: Leaf, intentLeafIndex: number, key: string): string {
  const keyMask = leaf.kind === "effect_results" ? intentLeaf.keyMask : 0n;
  const confirmed = leaf.effectResults.find((result) =>
    leaf.partition === intentLeaf.partition && result.intentLeafIndex === intentLeafIndex && key.startsWith(formatKeyPrefix(result.keyBytes ^ keyMask)));
  if (!confirmed) throw new ProofError("the leaf records no result for an intent with that key and that leaf");
  return confirmed.outcome;
}
