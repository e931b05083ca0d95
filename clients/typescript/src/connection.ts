import * as http from "node:http";
import * as https from "node:https";
import { isIPv4 } from "node:net";
import { createSecureContext, type TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";

const maxSocketCount = 256;
/** Below the node's 2 minutes, so that the client closes an idle socket first. */
const idleTimeoutMs = 60_000;
/** Above the node's limit of 64 MiB for one result. */
const maxResponseBytes = 65 << 20;

export interface HTTPRequest {
  path: string;
  headers: Record<string, string>;
  /** Selects POST instead of GET. */
  body?: string;
  /** Follows each part of a successful response's body, which then restarts the timeout. */
  onProgress?: () => void;
}

export interface HTTPResponse {
  status: number;
  headers: http.IncomingHttpHeaders;
  body: string;
}

/** An attempt that ended without a complete response. */
export interface TransportFailure {
  error: Error;
  /** False only if no byte of the request can have reached the node. */
  mayHaveArrived: boolean;
  /** The certificate is untrusted or names another host, or the node does not speak the URL's scheme. */
  isMisconfiguration: boolean;
}

export interface Exchange {
  outcome: Promise<HTTPResponse | TransportFailure>;
  cancel(reason: Error): void;
}

/** A pool of keep-alive HTTP/1.1 sockets to one node. */
export class Connection {
  readonly url: string;
  /** url as it may appear in a header. */
  readonly asciiURL: string;
  readonly #options: http.RequestOptions & { agent: http.Agent };
  readonly #isTLS: boolean;
  /** Cancels each request that waits for a socket. */
  readonly #queued = new Set<(reason: Error) => void>();

  constructor(url: string, certificateAuthority: string | undefined) {
    const { protocol, hostname, port } = parseNodeURL(url);
    const agentOptions = { keepAlive: true, maxSockets: maxSocketCount, timeout: idleTimeoutMs };
    this.url = url;
    this.asciiURL = /^[!-~]+$/.test(url) ? url : new URL(url).origin;
    this.#isTLS = protocol === "https:";
    if (certificateAuthority !== undefined && !certificateAuthority.includes("-----BEGIN CERTIFICATE-----")) {
      throw new TypeError("certificateAuthority has no PEM certificate, expected the content of ca.pem");
    }
    // RFC 6066 forbids the trailing dot of an absolute name in the server name.
    const serverName = hostname?.endsWith(".") ? { servername: hostname.slice(0, -1) } : {};
    // With the option ca, each socket would parse the authority again.
    const agent = this.#isTLS
      ? new https.Agent({ ...agentOptions, ...serverName, secureContext: createSecureContext({ ca: certificateAuthority }) })
      : new http.Agent(agentOptions);
    this.#options = { protocol, hostname, port, agent };
  }

  /** Sends request once. timeoutMs begins when it has a socket, so a local queue does not count against the node. */
  sendRequest({ path, headers, body, onProgress }: HTTPRequest, timeoutMs: number, isBackground = false): Exchange {
    const request = http.request({ ...this.#options, method: body === undefined ? "GET" : "POST", path, headers });
    const exchange: Partial<Exchange> = {};
    exchange.outcome = new Promise((resolve) => {
      let mayHaveArrived = false;
      let timer: NodeJS.Timeout | undefined;
      const fail = (error: Error, isMisconfiguration = false) => {
        clearTimeout(timer);
        this.#queued.delete(fail);
        resolve({ error, mayHaveArrived: mayHaveArrived && !isMisconfiguration, isMisconfiguration });
        request.destroy();
      };
      exchange.cancel = fail;
      if (!isBackground) this.#queued.add(fail);
      request.on("error", (error: NodeJS.ErrnoException) => {
        const reason = this.#isTLS && !mayHaveArrived ? describeMisconfiguration(error, request.socket as TLSSocket | null) : undefined;
        fail(reason ? new Error(reason, { cause: error }) : error, reason !== undefined);
      });
      request.on("socket", (socket) => {
        this.#queued.delete(fail);
        timer = setTimeout(() => fail(new Error(`no response within ${timeoutMs} ms`)), timeoutMs).unref();
        if (isBackground) socket.unref();
        mayHaveArrived = !socket.connecting;
        if (socket.connecting) socket.once(this.#isTLS ? "secureConnect" : "connect", () => (mayHaveArrived = true));
      });
      request.on("response", (response) => {
        // A node answers any request that it has read with HTTP/1.1.
        if (!this.#isTLS && response.statusCode === 400 && response.httpVersion === "1.0") {
          fail(new Error("the URL has scheme http, but the node expects https"), true);
        }
        const chunks: Buffer[] = [];
        let byteCount = 0;
        response.on("error", fail).on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          if (onProgress && response.statusCode === 200) {
            timer?.refresh();
            onProgress();
          }
          if ((byteCount += chunk.length) > maxResponseBytes) fail(new Error(`response exceeds ${maxResponseBytes} bytes`));
        });
        response.on("end", () => {
          clearTimeout(timer);
          resolve({ status: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks).toString() });
        });
      });
    });
    request.end(body);
    return exchange as Exchange;
  }

  /** Fails the requests that have no socket yet, and so were never sent. */
  cancelQueuedRequests(): void {
    for (const cancel of this.#queued) cancel(new Error("the node failed while the request waited for a socket"));
  }

  close(): void {
    this.#options.agent.destroy();
  }
}

/** Classifies a failed TLS handshake. An expired certificate is the node's fault, and so an outage. */
function describeMisconfiguration(error: NodeJS.ErrnoException, socket: TLSSocket | null): string | undefined {
  if (/wrong version number|packet length too long/.test(error.message)) return "the URL has scheme https, but the node expects http";
  const isExpired = error.code === "CERT_HAS_EXPIRED" || error.code === "CERT_NOT_YET_VALID";
  return socket?.authorizationError && !isExpired ? `certificate verification failed: ${error.message}` : undefined;
}

function parseNodeURL(url: string): http.RequestOptions {
  const parsed = URL.canParse(url) ? new URL(url) : undefined;
  if (!parsed || !["http:", "https:"].includes(parsed.protocol) || parsed.port === "0" || parsed.href !== `${parsed.origin}/`) {
    throw new TypeError("each of urls must have the form https://HOST:PORT");
  }
  const host = parsed.hostname;
  if (parsed.protocol === "http:" && host !== "localhost" && host !== "[::1]" && !(isIPv4(host) && host.startsWith("127."))) {
    throw new TypeError(`${url} has scheme http, expected https for a host other than loopback`);
  }
  return urlToHttpOptions(parsed);
}
