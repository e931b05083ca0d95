import { types } from "node:util";
import { isInteger, parse, stringify, type NumberStringifier } from "lossless-json";

export type JSONValue = string | number | bigint | boolean | null | JSONValue[] | JSONObject;
export type JSONObject = { [key: string]: JSONValue };

const stringifiers: NumberStringifier[] = [
  // A number beyond 2^53 may have been rounded. With an exponent, a float field accepts it and an integer field refuses it.
  { test: (value) => Number.isInteger(value) && !Number.isSafeInteger(value), stringify: (value) => (value as number).toExponential() },
];

/** Like JSON.stringify, but writes a bigint as an exact number and a Uint8Array as base64. */
export function stringifyJSON(value: object): string {
  return stringify(value, convertValue, undefined, stringifiers) ?? "null";
}

/** Like JSON.parse, but returns a bigint for an integer beyond Number.MAX_SAFE_INTEGER, and skips a byte-order mark. */
export function parseJSON(text: string): JSONValue {
  return parseJSONWith(text, parseNumber) as JSONValue;
}

export function parseJSONWith(text: string, convertNumber: (text: string) => unknown): unknown {
  return parse(text.replace(/^\uFEFF/, ""), null, convertNumber);
}

/** JSON would write such a built-in as {}, without its content. Unlike instanceof, the tag holds for values of any realm. */
function isOpaque(value: object): boolean {
  const isPlain = Array.isArray(value) || Object.prototype.toString.call(value) === "[object Object]";
  return types.isNativeError(value) || (!isPlain && (Symbol.iterator in value || Object.keys(value).length === 0));
}

function convertValue(key: string, value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (types.isUint8Array(value)) return Buffer.from(value).toString("base64");
  // The library would convert these two itself, without a check of the result.
  if ("toJSON" in value && typeof value.toJSON === "function") return convertValue(key, value.toJSON());
  if (types.isBoxedPrimitive(value)) return value.valueOf();
  if (isOpaque(value)) {
    throw new TypeError(`field ${key} is a ${value.constructor.name}, expected an object, an array or a Uint8Array`);
  }
  return value;
}

export function parseNumber(text: string): number | bigint {
  const value = Number(text);
  return Number.isSafeInteger(value) || !isInteger(text) ? value : BigInt(text);
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
