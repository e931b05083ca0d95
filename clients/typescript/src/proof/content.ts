// Confirms a request and an outcome against the salted digests of a leaf.
import type { Rejection } from "../documents.js";
import { ProofError } from "../errors.js";
import { parseJSONWith, parseNumber, stringifyJSON } from "../json.js";
import { computeHash } from "./bytes.js";
import { encodeStruct } from "./canonical.js";
import { AmbiguousFloat, parseFloat32 } from "./float32.js";
import type { Leaf } from "./leaf.js";
import type { Handler, Manifest } from "./manifest.js";

/** Hashes fields, each preceded by its length in 4 bytes. */
function digestFields(...fields: (Uint8Array | string)[]): Buffer {
  return computeHash(...fields.flatMap((field) => {
    const length = Buffer.alloc(4);
    length.writeUInt32BE(Buffer.byteLength(field));
    return [length, field];
  }));
}

function parseExactNumber(text: string): number | bigint | AmbiguousFloat {
  const value = parseNumber(text);
  if (typeof value === "bigint") return value;
  const float32 = parseFloat32(text);
  return float32 === Math.fround(value) ? value : new AmbiguousFloat(value, float32);
}

/** Returns the JSON value that a node would have received for value. */
function normalizeJSON(name: string, value: unknown): unknown {
  try {
    return parseJSONWith(typeof value === "string" ? value : stringifyJSON(value as object), parseExactNumber);
  } catch {
    throw new ProofError(`the ${name} is not valid JSON`); // The parser's message may quote it.
  }
}

/** Returns the handler that, according to leaf, received request. */
export function confirmRequest(leaf: Leaf, manifest: Manifest | undefined, request: unknown): Handler {
  if (!manifest) throw new ProofError("the leaf records no command");
  const value = normalizeJSON("request", request);
  const confirmed = manifest.handlers.find((handler) => {
    const payload = encodeStruct(handler.request, value);
    return payload && digestFields(leaf.salt, digestFields(manifest.module, handler.name, payload)).equals(leaf.requestDigest);
  });
  if (!confirmed) throw new ProofError("the request is not the one in the leaf");
  return confirmed;
}

/** Checks that handler answered with result or with rejection, of which one is defined. */
export function confirmOutcome(leaf: Leaf, handler: Handler, result: unknown, rejection: Rejection | undefined): void {
  if (rejection && result !== undefined) throw new ProofError("the response has both a result and a rejection");
  // The digest of a rejection without a code would equal that of an empty result.
  if (rejection && !rejection.code) throw new ProofError("the rejection has no code");
  const payload = rejection ? "" : encodeStruct(handler.result, normalizeJSON("result", result));
  if (payload === undefined || !digestFields(leaf.salt, payload, rejection?.code ?? "", rejection?.message ?? "").equals(leaf.resultDigest)) {
    throw new ProofError("the result is not the one in the leaf");
  }
}
