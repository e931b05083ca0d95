import { isInteger, parse, stringify, type NumberStringifier } from "lossless-json";

export type JSONValue = string | number | bigint | boolean | null | JSONValue[] | JSONObject;
export type JSONObject = { [key: string]: JSONValue };

const stringifiers: NumberStringifier[] = [
  // A number beyond 2^53 may have been rounded. With an exponent, a float field accepts it and an integer field refuses it.
  { test: (value) => Number.isInteger(value) && !Number.isSafeInteger(value), stringify: (value) => (value as number).toExponential() },
];

/** Like JSON.stringify, but writes a bigint as an exact number and a Uint8Array as base64. */
export function stringifyJSON(value: object): string {
  return stringify(value, encodeBytes, undefined, stringifiers) ?? "null";
}

/** Like JSON.parse, but returns a bigint for an integer beyond Number.MAX_SAFE_INTEGER, and skips a byte-order mark. */
export function parseJSON(text: string): JSONValue {
  return parse(text.replace(/^\uFEFF/, ""), null, parseNumber) as JSONValue;
}

function encodeBytes(key: string, value: unknown): unknown {
  // JSON would write these as {}, without their content.
  if (value instanceof Map || value instanceof Set || value instanceof ArrayBuffer) {
    throw new TypeError(`field ${key} is a ${value.constructor.name}, expected an object, an array or a Uint8Array`);
  }
  return value instanceof Uint8Array ? Buffer.from(value).toString("base64") : value;
}

function parseNumber(text: string): number | bigint {
  const value = Number(text);
  return Number.isSafeInteger(value) || !isInteger(text) ? value : BigInt(text);
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}
