import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { isObject, parseJSON } from "./json.js";

export interface ClientConfig {
  /** The nodes' URLs. `http://` is allowed only on loopback. */
  urls: readonly string[];
  token: string;
  /** The content of the cluster's `ca.pem`. Default: Node's authorities. */
  certificateAuthority?: string | undefined;
  /** The content of the cluster's `trust-root` file, for `verifyReceipt`. */
  trustRoot?: string | undefined;
  /** The limit of one call with all its retries. Default: 30,000. */
  timeoutMs?: number | undefined;
  /** The limit of one attempt, after which another node is tried. Default: 5,000. */
  attemptTimeoutMs?: number | undefined;
  /** The limit of unfinished calls; further ones fail with `overloaded`. Default: 16,384. */
  maxInFlight?: number | undefined;
}

/** Reads a `cluster.json`, and the trust root and certificate authority that it names. */
export async function loadClusterFile(path: string): Promise<ClientConfig> {
  const file = parseJSON(await readFile(path, "utf8"));
  if (!isObject(file) || typeof file.token !== "string" || !Array.isArray(file.nodes)) {
    throw new TypeError(`cluster file ${path}: "token" and "nodes" are required`);
  }
  const readNamedFile = (name: unknown) => (typeof name === "string" && name ? readFile(resolve(dirname(path), name), "utf8") : undefined);
  return {
    urls: file.nodes.map((node) => (isObject(node) ? String(node.url) : "")),
    token: file.token,
    certificateAuthority: await readNamedFile(file.certificate_authority),
    trustRoot: await readNamedFile(file.trust_root),
  };
}

/** The longest delay that setTimeout supports. */
const maxLimit = 2 ** 31 - 1;

export function validateLimit(name: string, value: number): number {
  if (!(value >= 1 && value <= maxLimit)) throw new RangeError(`${name} is ${value}, expected 1 to ${maxLimit}`);
  return value;
}
