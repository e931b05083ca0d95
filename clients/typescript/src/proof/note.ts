// C2SP signed notes with Ed25519 keys.
import { createPublicKey, verify, type KeyObject } from "node:crypto";
import { ProofError } from "../errors.js";
import { computeHash, decodeBase64 } from "./bytes.js";

const ed25519Algorithm = 1;
const maxSignatureCount = 100;

export interface Verifier {
  name: string;
  /** The first 4 bytes of the hash of the name and key, in hexadecimal. */
  keyId: string;
  key: KeyObject;
}

/** Parses a verifier key: name+keyId+base64. */
export function parseVerifier(subject: string, text: string): Verifier {
  const [, name = "", keyId = "", encodedKey = ""] = /^([^\s+]+)\+([\da-f]{8})\+(\S{44})$/.exec(text) ?? [];
  const key = decodeBase64(`key of ${subject}`, encodedKey);
  if (key.length !== 33 || key[0] !== ed25519Algorithm || computeHash(name, "\n", key).toString("hex", 0, 4) !== keyId) {
    throw new ProofError(`${subject} is not an Ed25519 verifier key of the form name+hash+key`);
  }
  return { name, keyId, key: createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url", 1) } }) };
}

export interface SignedNote {
  text: string;
  /** The number of distinct verifiers that have signed text. */
  signatureCount: number;
}

/** Verifies each signature by one of verifiers. Those of other keys, such as a witness's, are ignored. */
export function openNote(subject: string, note: string, verifiers: readonly Verifier[]): SignedNote {
  const textLength = note.lastIndexOf("\n\n") + 1;
  const text = note.slice(0, textLength);
  const lines = note.slice(textLength + 1, -1).split("\n", maxSignatureCount + 1);
  if (textLength === 0 || !note.endsWith("\n") || lines.length > maxSignatureCount) {
    throw new ProofError(`${subject} is not a signed note with 1 to ${maxSignatureCount} signatures`);
  }
  const signers = new Set<Verifier>();
  for (const line of lines) {
    const [, name, encoded] = /^— ([^\s+]+) (\S{8,})$/.exec(line) ?? [];
    if (encoded === undefined) throw new ProofError(`${subject} has a malformed signature line`);
    const signature = decodeBase64(`a signature of ${subject}`, encoded);
    const verifier = verifiers.find((known) => known.name === name && known.keyId === signature.toString("hex", 0, 4));
    if (!verifier) continue;
    if (!verify(null, Buffer.from(text), verifier.key, signature.subarray(4))) throw new ProofError(`${subject} has an invalid signature of ${name}`);
    signers.add(verifier);
  }
  return { text, signatureCount: signers.size };
}
