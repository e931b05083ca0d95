import { hash } from "node:crypto";
import { ProofError } from "../errors.js";

export function computeHash(...parts: (Uint8Array | string)[]): Buffer {
  return hash("sha256", Buffer.concat(parts.map((part) => (typeof part === "string" ? Buffer.from(part) : part))), "buffer");
}

/** Decodes text, and refuses any spelling but the canonical one: Buffer.from skips invalid characters. */
export function decodeBase64(name: string, text: string): Buffer {
  const bytes = Buffer.from(text, "base64");
  if (bytes.toString("base64") !== text) throw new ProofError(`${name} is not canonical base64`);
  return bytes;
}
