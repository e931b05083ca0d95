// The part of a module's manifest that converts JSON. Field numbers are those of internal/contract/wire/module.proto.
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import type { Proof } from "../documents.js";
import { ProofError } from "../errors.js";
import { computeHash, decodeBase64 } from "./bytes.js";

/** Follows "quorate code v1", a zero byte and the hash of the Wasm bytes in the preimage. */
const manifestHashOffset = 48;
const fieldKinds = [undefined, "bool", "int", "uint", "float", "string", "bytes", "struct"] as const;

export interface Field {
  number: number;
  name: string;
  kind: (typeof fieldKinds)[number];
  isRepeated: boolean;
  isOptional: boolean;
  bitSize: number;
  fields: Field[];
}

export interface Handler {
  name: string;
  request: Field[];
  result: Field[];
}

export interface Manifest {
  module: string;
  handlers: Handler[];
}

/** Returns the manifest under codeHash. */
export function verifyCode(code: Proof["code"], codeHash: string): Manifest {
  if (!code) throw new ProofError("field code is required, since the leaf names a code hash");
  const preimage = decodeBase64("code.preimage", code.preimage);
  const encoded = decodeBase64("code.manifest", code.manifest);
  if (computeHash(preimage).toString("hex") !== codeHash) throw new ProofError("code.preimage does not hash to code_hash");
  if (!computeHash(encoded).equals(preimage.subarray(manifestHashOffset, manifestHashOffset + 32))) {
    throw new ProofError("code.manifest is not the one under code_hash");
  }
  const manifest = new Message(encoded);
  return {
    module: manifest.getString(1),
    handlers: manifest.getMessages(2).map((handler) => ({ name: handler.getString(1), request: decodeFields(handler, 3), result: decodeFields(handler, 4) })),
  };
}

/** Returns the fields in ascending order of number, which is the canonical one. */
function decodeFields(parent: Message, fieldNumber: number): Field[] {
  const fields = parent.getMessages(fieldNumber).map((field) => ({
    number: field.getNumber(1),
    name: field.getString(2),
    kind: fieldKinds[field.getNumber(3)],
    isRepeated: field.getNumber(4) !== 0,
    isOptional: field.getNumber(5) !== 0,
    bitSize: field.getNumber(6),
    fields: decodeFields(field, 7),
  }));
  return fields.sort((a, b) => a.number - b.number);
}

/** One Protocol Buffers message, by field number. */
class Message {
  readonly #numbers: number[] = [];
  readonly #contents: Uint8Array[][] = [];

  constructor(encoded: Uint8Array) {
    const reader = new BinaryReader(encoded);
    while (reader.pos < reader.len) {
      const [fieldNumber, wireType] = reader.tag();
      if (wireType === WireType.Varint) this.#numbers[fieldNumber] = reader.uint32();
      else if (wireType === WireType.LengthDelimited) (this.#contents[fieldNumber] ??= []).push(reader.bytes());
      else reader.skip(wireType);
    }
  }

  getNumber(fieldNumber: number): number {
    return this.#numbers[fieldNumber] ?? 0;
  }

  getString(fieldNumber: number): string {
    return Buffer.from(this.#contents[fieldNumber]?.at(-1) ?? []).toString();
  }

  getMessages(fieldNumber: number): Message[] {
    return (this.#contents[fieldNumber] ?? []).map((content) => new Message(content));
  }
}
