// The canonical binary form that a leaf's digests cover: Protocol Buffers with
// ascending field numbers, unpacked lists, and zero values omitted outside lists.
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { isObject } from "../json.js";
import { AmbiguousFloat, parseFloat32 } from "./float32.js";
import type { Field } from "./manifest.js";

/** Returns the canonical form of value, or undefined if value does not suit fields. */
export function encodeStruct(fields: readonly Field[], value: unknown): Uint8Array | undefined {
  if (!isObject(value) || value instanceof AmbiguousFloat) return undefined;
  if (Object.keys(value).some((name) => !fields.some((field) => field.name === name))) return undefined;
  const writer = new BinaryWriter();
  for (const field of fields) {
    if (!Object.hasOwn(value, field.name)) {
      if (field.isOptional) continue;
      return undefined;
    }
    const elements = field.isRepeated ? value[field.name] : [value[field.name]];
    if (!Array.isArray(elements) || !elements.every((element) => writeValue(writer, field, element))) return undefined;
  }
  return writer.finish();
}

/** Returns false if value does not suit field. */
function writeValue(writer: BinaryWriter, field: Field, value: unknown): boolean {
  const converted = convertValue(field, value);
  if (converted === undefined) return false;
  const isZero = converted instanceof Uint8Array ? converted.length === 0 : !converted;
  if (isZero && !field.isRepeated) return true;
  if (converted instanceof Uint8Array) writer.tag(field.number, WireType.LengthDelimited).bytes(converted);
  else if (typeof converted === "number") writer.tag(field.number, WireType.Bit64).double(converted);
  else if (field.kind === "int") writer.tag(field.number, WireType.Varint).sint64(converted);
  else writer.tag(field.number, WireType.Varint).uint64(converted);
  return true;
}

/** Returns a bigint for a varint, a number for a double, and bytes for any other value. */
function convertValue(field: Field, value: unknown): bigint | number | Uint8Array | undefined {
  switch (field.kind) {
    case "bool":
      return typeof value === "boolean" ? BigInt(value) : undefined;
    case "int":
    case "uint": {
      if (typeof value !== "bigint" && !Number.isSafeInteger(value)) return undefined;
      const integer = BigInt(value as number | bigint);
      return (field.kind === "int" ? BigInt.asIntN : BigInt.asUintN)(field.bitSize, integer) === integer ? integer : undefined;
    }
    case "float": {
      if (value instanceof AmbiguousFloat) return field.bitSize === 32 ? value.float32 : value.float64;
      if (typeof value !== "number" && typeof value !== "bigint") return undefined;
      const float32 = typeof value === "bigint" ? parseFloat32(String(value)) : Math.fround(value);
      const number = field.bitSize === 32 ? float32 : Number(value);
      // Negative zero becomes zero.
      return Number.isFinite(number) ? number || 0 : undefined;
    }
    case "string":
      return typeof value === "string" && !/\p{Surrogate}/u.test(value) ? Buffer.from(value) : undefined;
    case "bytes": {
      if (typeof value !== "string") return undefined;
      // A node ignores line breaks, and the unused bits of the last character.
      const text = value.replace(/[\r\n]/g, "");
      return text.length % 4 === 0 && /^[A-Za-z\d+/]*={0,2}$/.test(text) ? Buffer.from(text, "base64") : undefined;
    }
    case "struct":
      return encodeStruct(field.fields, value);
    case undefined:
      return undefined;
  }
}
