// Calls the HTTP API of the node that served the page.

/** @import {Token} from "./documents.js" */

const READ_TIMEOUT_MS = 15_000;
const WRITE_TIMEOUT_MS = 360_000;

export class ApiError extends Error {
  /** @param {string} code @param {string} detail */
  constructor(code, detail) {
    super(`${code}: ${detail}`);
    this.code = code;
  }
}

export class Api {
  #secret;
  #clockOffsetMs = 0;
  /** @type {Token} */
  token = { name: "", roles: [] };

  /** @param {string} secret */
  constructor(secret) {
    this.#secret = secret;
  }

  /** Fails unless the node accepts the token. */
  async loadToken() {
    this.token = await this.fetchDocument("/v1/token");
  }

  /**
   * Only decides what to show; the node checks every request.
   * @param {string} role
   * @param {string} [module] Absent for a request that covers all modules.
   */
  hasRole(role, module) {
    const { roles, modules } = this.token;
    return (roles.includes("admin") || roles.includes(role)) && (!modules || (module !== undefined && modules.includes(module)));
  }

  /** @template T @param {string} path @returns {Promise<T>} */
  fetchDocument(path) {
    return this.#sendRequest(path, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) }, {});
  }

  /** Sends a request that only reads. @template T @param {string} path @param {string} body @returns {Promise<T>} */
  postDocument(path, body) {
    return this.#sendRequest(path, { method: "POST", body, signal: AbortSignal.timeout(READ_TIMEOUT_MS) }, {});
  }

  /** @param {string} path @param {string} operationId The same for every retry. @param {object} [body] */
  async postOperation(path, operationId, body = {}) {
    const options = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(WRITE_TIMEOUT_MS) };
    await this.#sendRequest(path, options, { "Idempotency-Key": operationId });
  }

  /** Returns the node's time to within a second. The browser's clock may be wrong. */
  getNodeTimeMs() {
    return Date.now() + this.#clockOffsetMs;
  }

  createOperationId() {
    return createUuidV7(this.getNodeTimeMs());
  }

  /** @template T @param {string} path @param {RequestInit} options @param {Record<string, string>} headers @returns {Promise<T>} */
  async #sendRequest(path, options, headers) {
    const response = await fetch(path, { ...options, headers: { ...headers, Authorization: `Bearer ${this.#secret}` } }).catch(() => {
      throw new ApiError("no_response", `${location.host} does not answer`);
    });
    const nodeTimeMs = Date.parse(response.headers.get("Date") ?? "");
    this.#clockOffsetMs = nodeTimeMs - Date.now() || 0;
    const body = await response.json().catch(() => {
      throw new ApiError("no_response", `the response with status ${response.status} is not JSON`);
    });
    if (!response.ok) {
      throw new ApiError(body.code, body.detail);
    }
    return body;
  }
}

/** @param {number} unixMs */
export function createUuidV7(unixMs) {
  const time = unixMs.toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/**
 * A template tag that escapes each value as one component of a URL.
 * @param {TemplateStringsArray} literals @param {...(string | number | boolean)} values
 */
export function buildPath(literals, ...values) {
  return String.raw({ raw: literals }, ...values.map(encodeURIComponent));
}
