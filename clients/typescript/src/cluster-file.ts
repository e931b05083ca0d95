// Reads cluster.json by the rules of the Go package jsonfile: a file with more than one reading is refused.
// Errors give the line, and quote no value, since the file holds a token.
import { createReadStream } from "node:fs";
import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { buffer } from "node:stream/consumers";
import { parseTree, printParseErrorCode, type Node, type ParseError } from "jsonc-parser";
import type { ClientConfig } from "./config.js";

const maxFileBytes = 16 << 20;

/** An array has one element, the shape of all of its own. */
type Shape = "string" | "integer" | [Shape] | { [key: string]: Shape };

const fileShape: Shape = {
  format_version: "integer",
  token: "string",
  trust_root: "string",
  certificate_authority: "string",
  gateway: { url: "string", call_log: "string" },
  nodes: [{ id: "string", url: "string", pid: "integer", data_dir: "string", command: ["string"] }],
};

interface ClusterFile {
  format_version?: number;
  token?: string;
  trust_root?: string;
  certificate_authority?: string;
  nodes?: { url?: string }[];
}

/** Reads a `cluster.json`, and the trust root and certificate authority that it names. */
export async function loadClusterFile(path: string): Promise<ClientConfig> {
  const content = await buffer(createReadStream(path, { end: maxFileBytes }));
  const readNamedFile = (name?: string) => (name ? readFile(resolve(dirname(path), name), "utf8") : undefined);
  let file: ClusterFile;
  try {
    file = decodeClusterFile(content);
  } catch (error) {
    throw new TypeError(`cluster file ${path}: ${(error as Error).message}`);
  }
  return {
    urls: file.nodes!.map((node) => node.url!),
    token: file.token!,
    certificateAuthority: await readNamedFile(file.certificate_authority),
    trustRoot: await readNamedFile(file.trust_root),
  };
}

function decodeClusterFile(content: Buffer): ClusterFile {
  if (content.length > maxFileBytes) throw new RangeError(`the file has more than ${maxFileBytes} bytes`);
  // The decoder removes a byte-order mark.
  const text = new TextDecoder("utf-8", { fatal: true }).decode(content);
  const errors: ParseError[] = [];
  const root = parseTree(text, errors, { disallowComments: true });
  if (!root) throw new TypeError("the file is empty or not JSON, expected a JSON object");
  if (errors[0]) throw createError(text, errors[0], `not valid JSON: ${printParseErrorCode(errors[0].error)}`);
  checkValue(text, root, fileShape, "");
  const file = JSON.parse(text) as ClusterFile;
  const version = file.format_version ?? 1;
  if (version !== 0 && version !== 1) throw new RangeError(`format_version is ${version}, expected 1`);
  if (!file.token || !file.nodes?.length) throw new TypeError('"token" and "nodes" are required');
  const index = file.nodes.findIndex((node) => !node.url);
  if (index >= 0) throw new TypeError(`nodes[${index}].url is empty`);
  return file;
}

function checkValue(text: string, node: Node, shape: Shape, path: string): void {
  const requireValid = (isValid: boolean, expected: string) => {
    const fault = node.type === "null" ? "null" : "invalid";
    if (!isValid) throw createError(text, node, `${path || "the document"} is ${fault}, expected ${expected}`);
  };
  if (shape === "string") {
    requireValid(node.type === "string" && !/\p{Surrogate}/u.test(node.value), "a string of Unicode text");
  } else if (shape === "integer") {
    const literal = text.slice(node.offset, node.offset + node.length);
    requireValid(/^-?\d+$/.test(literal) && Number.isSafeInteger(node.value), "an integer");
  } else if (Array.isArray(shape)) {
    requireValid(node.type === "array", "an array");
    node.children!.forEach((child, index) => checkValue(text, child, shape[0], `${path}[${index}]`));
  } else {
    requireValid(node.type === "object", "an object");
    checkMembers(text, node, shape, path);
  }
}

function checkMembers(text: string, object: Node, shape: Record<string, Shape>, path: string): void {
  const earlierKeys = new Map<string, Node>();
  for (const member of object.children!) {
    const [key, value] = member.children as [Node, Node];
    const name: string = key.value;
    const quotedName = JSON.stringify(name.slice(0, 256));
    const earlier = earlierKeys.get(name.toLowerCase());
    if (earlier) {
      throw createError(text, key, `the key ${quotedName} repeats one on line ${getLine(text, earlier.offset)}`);
    }
    if (!Object.hasOwn(shape, name)) throw createError(text, key, `unknown field ${quotedName}; keys are lower-case`);
    earlierKeys.set(name, key);
    checkValue(text, value, shape[name]!, path ? `${path}.${name}` : name);
  }
}

function getLine(text: string, offset: number): number {
  return text.slice(0, offset).split("\n").length;
}

function createError(text: string, location: { offset: number }, message: string): TypeError {
  return new TypeError(`line ${getLine(text, location.offset)}: ${message}`);
}
