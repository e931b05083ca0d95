// Tests of the retry rules against scripted nodes on loopback.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { context as otelContext, ROOT_CONTEXT, trace, type ContextManager } from "@opentelemetry/api";
import { Client, Session, stringifyJSON, type ClientConfig, type ErrorCode } from "@nivara-health/quorate";
import { findFreePorts, waitUntil } from "./cluster.js";

type Reply = (response: ServerResponse, request: IncomingMessage) => void;

interface Attempt {
  nodeIndex: number;
  id: unknown;
  traceparent: unknown;
  timeMs: number;
}

const sendReceipt: Reply = (response, request) =>
  response.end(JSON.stringify({ result: {}, session_token: "AQ", receipt: { command_id: request.headers["idempotency-key"] } }));
const dropConnection: Reply = (response) => response.destroy();
const stayUnanswered: Reply = () => {};

function refuseWith(status: number, code: ErrorCode, retryAfter = "0", isDirect = true): Reply {
  return (response) =>
    response.writeHead(status, { "retry-after": retryAfter, "quorate-direct": String(isDirect) }).end(JSON.stringify({ status, code, detail: "scripted" }));
}

/** Starts a node for each of clockSkewsMs. Together they answer with replies in order, and then repeat the last. */
async function startNodes(context: TestContext, replies: Reply[], config: Partial<ClientConfig> = {}, clockSkewsMs = [0, 0, 0]) {
  const attempts: Attempt[] = [];
  const urls = await Promise.all(clockSkewsMs.map(async (skewMs, nodeIndex) => {
    const server = createServer((request, response) => {
      if (request.url === "/readyz") return void response.setHeader("quorate-time", Date.now() + skewMs).end();
      const attemptCount = attempts.push({ nodeIndex, id: request.headers["idempotency-key"], traceparent: request.headers.traceparent, timeMs: performance.now() });
      replies[Math.min(attemptCount, replies.length) - 1]!(response, request);
    }).listen(0, "127.0.0.1");
    context.after(() => server.close().closeAllConnections());
    await once(server, "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }));
  const client = new Client({ urls, token: "token", ...config });
  context.after(() => client.close());
  return { client, attempts };
}

test("every retry keeps the caller's ID", async (context) => {
  const replies = [
    refuseWith(425, "clock_skew"), refuseWith(429, "overloaded"), refuseWith(503, "unavailable"), refuseWith(504, "outcome_unknown"), dropConnection, sendReceipt,
  ];
  const { client, attempts } = await startNodes(context, replies);
  const id = await client.createCommandId();
  await sleep(300);
  await client.submit("m", "c", {}, { id });
  assert.deepEqual(attempts.map((attempt) => attempt.id), replies.map(() => id));
  assert.equal(new Set(attempts.slice(0, 3).map((attempt) => attempt.nodeIndex)).size, 3);
});

test("every retry continues the trace of the option or of the active span", async (context) => {
  const { client, attempts } = await startNodes(context, [dropConnection, sendReceipt]);
  const [traceId, spanId] = ["0af7651916cd43dd8448eb211c80319c", "00f067aa0ba902b7"];
  await client.submit("m", "c", {}, { traceparent: `00-${traceId}-${spanId}-00` });
  await client.submit("m", "c", {}, { traceparent: "no\nheader" });
  await client.submit("m", "c", {});
  const active = trace.setSpanContext(ROOT_CONTEXT, { traceId, spanId, traceFlags: 1 });
  otelContext.setGlobalContextManager({ active: () => active, disable() {} } as unknown as ContextManager);
  context.after(() => otelContext.disable());
  await client.submit("m", "c", {});
  const [unsampled, sampled] = [`00-${traceId}-${spanId}-00`, `00-${traceId}-${spanId}-01`];
  const traceparentById = new Map(attempts.map((attempt) => [attempt.id, attempt.traceparent]));
  assert.deepEqual([attempts[0]!.traceparent, attempts[1]!.traceparent], [unsampled, unsampled]);
  assert.deepEqual([...traceparentById.values()], [unsampled, undefined, undefined, sampled]);
});

test("a retry waits for Retry-After", async (context) => {
  const { client, attempts } = await startNodes(context, [refuseWith(429, "overloaded", "1"), sendReceipt]);
  await client.submit("m", "c", {});
  assert.ok(attempts[1]!.timeMs - attempts[0]!.timeMs >= 1000);
});

test("the client renews its own ID only while every attempt was refused", async (context) => {
  const unavailable = refuseWith(503, "unavailable", "1");
  const cases: [Reply[], number][] = [
    [[unavailable], 2], [[refuseWith(429, "overloaded", "1")], 2], [[refuseWith(425, "clock_skew", "1")], 1],
    [[refuseWith(504, "outcome_unknown"), unavailable], 1], [[dropConnection, unavailable], 1],
  ];
  await Promise.all(cases.map(async ([replies, expectedIdCount]) => {
    const { client, attempts } = await startNodes(context, [...replies, sendReceipt]);
    const { receipt } = await client.submit("m", "c", {});
    assert.equal(new Set(attempts.map((attempt) => attempt.id)).size, expectedIdCount);
    assert.equal(receipt.command_id, attempts.at(-1)!.id);
  }));
});

test("a refusal through a load balancer neither renews the ID nor counts as not executed", async (context) => {
  const { client, attempts } = await startNodes(context, [refuseWith(503, "unavailable", "1", false), refuseWith(403, "forbidden")]);
  await assert.rejects(client.submit("m", "c", {}), { code: "outcome_unknown" });
  assert.deepEqual(attempts.map((attempt) => attempt.id), [attempts[0]!.id, attempts[0]!.id]);
});

test("a token that a load balancer's last node refuses may have been valid at its first", async (context) => {
  for (const [status, code] of [[401, "unauthenticated"], [403, "forbidden"]] as const) {
    const { client, attempts } = await startNodes(context, [refuseWith(status, code, "0", false)]);
    await assert.rejects(client.submit("m", "c", {}), { code: "outcome_unknown", message: new RegExp(code) });
    assert.equal(attempts.length, 1);
  }
});

test("a command tells the node its URL, and whether its ID can still be renewed", async (context) => {
  const headers: unknown[] = [];
  const replies = [refuseWith(503, "unavailable"), dropConnection, sendReceipt].map((reply): Reply => (response, request) => {
    headers.push([request.headers["quorate-node-url"] === `http://${request.headers.host}`, request.headers["quorate-renewable-id"]]);
    reply(response, request);
  });
  await (await startNodes(context, replies)).client.submit("m", "c", {});
  assert.deepEqual(headers, [[true, "true"], [true, "true"], [true, "false"]]);
});

test("the timeout interrupts no retry of a refused command", async (context) => {
  const refuseSlowly: Reply = (response, request) => setTimeout(refuseWith(503, "unavailable"), 1000, response, request);
  const { client } = await startNodes(context, [refuseSlowly], { timeoutMs: 8000 });
  // The backoff is random, so that one command may be between two attempts at its timeout.
  await Promise.all(Array.from({ length: 16 }, () =>
    assert.rejects(client.submit("m", "c", {}), { code: "unavailable", message: /timed out/ })));
});

test("a command whose outcome is unknown is retried until its timeout", async (context) => {
  const { client } = await startNodes(context, [dropConnection], { timeoutMs: 4000 });
  const startMs = performance.now();
  await assert.rejects(client.submit("m", "c", {}), { code: "outcome_unknown" });
  assert.ok(performance.now() - startMs > 3500);
});

test("retries are bounded while every node refuses, and then resume", async (context) => {
  const commandCount = 1000;
  const replies = [refuseWith(503, "unavailable")];
  const { client, attempts } = await startNodes(context, replies, { timeoutMs: 300_000 });
  const startMs = performance.now();
  const commands = Promise.all(Array.from({ length: commandCount }, () => client.submit("m", "c", {})));
  await waitUntil("every command was sent", () => attempts.length >= commandCount);
  await sleep(1000);
  const retryCount = attempts.length - commandCount;
  const maxRetryCount = 256 + (performance.now() - startMs) / 9;
  replies[0] = sendReceipt;
  await commands;
  assert.ok(retryCount <= maxRetryCount, `${retryCount} retries, expected at most ${maxRetryCount}`);
});

test("too_old is final: the client stamps no new ID", async (context) => {
  const { client, attempts } = await startNodes(context, [dropConnection, refuseWith(410, "too_old"), sendReceipt]);
  await assert.rejects(client.submit("m", "c", {}), { code: "too_old" });
  assert.equal(attempts.length, 2);
});

const ambiguousReplies: Record<string, Reply> = {
  "a lost connection": dropConnection,
  "no answer": stayUnanswered,
  "a proxy's 503": (response) => response.writeHead(503).end("<html>"),
  "a truncated body": (response) => response.writeHead(200, { "content-length": 99 }).write("{", () => response.destroy()),
  "another command's receipt": (response) => response.end('{"result": {}, "session_token": "", "receipt": {"command_id": "other"}}'),
};
for (const [name, reply] of Object.entries(ambiguousReplies)) {
  test(`after ${name}, a refusal is reported as outcome_unknown`, async (context) => {
    const { client, attempts } = await startNodes(context, [reply, refuseWith(403, "forbidden")], { attemptTimeoutMs: 1000 });
    const id = await client.createCommandId();
    await assert.rejects(client.submit("m", "c", {}, { id }), { code: "outcome_unknown", commandId: id, message: /forbidden/ });
    assert.notEqual(attempts[0]!.nodeIndex, attempts[1]!.nodeIndex);
  });
}

test("an aborted command is outcome_unknown once it was sent, and a query never is", async (context) => {
  const { client, attempts } = await startNodes(context, [stayUnanswered], { maxInFlight: 2 });
  await assert.rejects(client.submit("m", "c", {}, { signal: AbortSignal.abort() }), { code: "unavailable" });
  const controller = new AbortController();
  const command = assert.rejects(client.submit("m", "c", {}, { signal: controller.signal }), { code: "outcome_unknown", message: /aborted/ });
  const query = assert.rejects(client.query("m", "q", {}), { code: "unavailable", message: /closed/ });
  await assert.rejects(client.query("m", "q", {}), { code: "overloaded", message: /maxInFlight/ });
  await waitUntil("both calls have arrived", () => attempts.length === 2);
  controller.abort();
  await command;
  client.close();
  await query;
});

test("the refusals of a full or closed client keep the caller's ID", async (context) => {
  const { client } = await startNodes(context, [stayUnanswered], { maxInFlight: 1 });
  const id = await client.createCommandId();
  const query = assert.rejects(client.query("m", "q", {}), { code: "unavailable" });
  await assert.rejects(client.submit("m", "c", {}, { id }), { code: "overloaded", commandId: id });
  client.close();
  await query;
  await assert.rejects(client.submit("m", "c", {}, { id }), { code: "unavailable", commandId: id });
});

test("a command that reached no node is unavailable", async (context) => {
  const id = await (await startNodes(context, [])).client.createCommandId();
  const client = new Client({ urls: [`http://127.0.0.1:${await findFreePorts(1)}`], token: "token", timeoutMs: 200 });
  await assert.rejects(client.submit("m", "c", {}, { id }), { code: "unavailable", commandId: id });
  await assert.rejects(client.submit("m", "c", {}), { code: "unavailable", commandId: undefined });
});

test("IDs follow the majority of the nodes' clocks", async (context) => {
  const dayMs = 86_400_000;
  for (const [expectedDays, ...skewDays] of [[3, 3, 3, 3], [0, 9, 0, 0], [0, 0, -9, 0], [-3, -3], [0, 9, 9, 0, 0, 0], [3, 0, 3, 3]]) {
    const { client } = await startNodes(context, [], {}, skewDays.map((days) => days * dayMs));
    const id = await client.createCommandId();
    assert.match(id, /^\w{8}-\w{4}-7\w{3}-[89ab]\w{3}-\w{12}$/);
    assert.equal(Math.round((parseInt(id.replace("-", "").slice(0, 12), 16) - Date.now()) / dayMs) || 0, expectedDays, `skews ${skewDays}`);
  }
});

test("an invalid configuration is refused", () => {
  const valid = { urls: ["http://127.0.0.1:1"], token: "token" };
  for (const [change, message] of [
    [{ urls: [] }, /urls is empty/], [{ urls: ["http://node.invalid:7100"] }, /expected https/], [{ urls: ["http://127.0.0.1.invalid"] }, /expected https/],
    [{ urls: ["127.0.0.1:7100"] }, /must have the form/], [{ token: "a\n" }, /token/], [{ timeoutMs: NaN }, /timeoutMs/], [{ trustRoot: "a+b+c" }, /trust root/],
  ] as const) {
    assert.throws(() => new Client({ ...valid, ...change }), message);
  }
});

test("a session keeps the greatest index of each partition's four newest epochs", () => {
  // Each position is the difference of partition, the zigzag difference of epoch, and the index.
  const encodeToken = (...positions: number[][]) => Buffer.from([1, ...positions.flat()]).toString("base64url");
  const session = new Session(encodeToken([0, 2, 9], [3, 0, 1]));
  session.mergeToken(encodeToken([0, 2, 5], [0, 2, 1], [3, 1, 7]));
  assert.equal(session.getToken(), encodeToken([0, 2, 9], [0, 2, 1], [3, 1, 7]));
  session.mergeToken(encodeToken([0, 6, 3], [0, 2, 4], [0, 2, 5]));
  assert.equal(session.getToken(), encodeToken([0, 4, 1], [0, 2, 3], [0, 2, 4], [0, 2, 5], [3, 7, 7]));
  for (const token of ["?", "Ag", "AQ==", encodeToken([0, 2]), encodeToken([0, 2, 128])]) assert.throws(() => new Session(token), /malformed/, token);
});

test("a random session token is either refused, or merged into a token that parses", () => {
  for (let seed = 0; seed < 5000; seed++) {
    const bytes = createHash("sha512").update(String(seed)).digest().subarray(0, seed % 40);
    const token = Buffer.from([1, ...bytes]).toString("base64url");
    const session = new Session();
    try {
      session.mergeToken(token);
    } catch (error) {
      assert.deepEqual([(error as Error).message, session.getToken()], ["session token is malformed", ""]);
    }
    assert.equal(new Session(session.getToken()).getToken(), session.getToken(), token);
  }
});

test("a request that JSON or UTF-8 would change is not sent", async (context) => {
  const { client, attempts } = await startNodes(context, [sendReceipt]);
  await assert.rejects(client.submit("m", "c", '{"id": "\ud800"}'), { code: "invalid_request" });
  await assert.rejects(client.submit("m", "c", { inner: new Map([["text", "a"]]) }), /field inner is a Map/);
  assert.equal(attempts.length, 0);
  await client.submit("m", "c", '{"id": "\u{1F600}"}');
  assert.equal(attempts.length, 1);
});

test("a result without a JSON form leaves its receipt readable", async (context) => {
  const sendResultError: Reply = (response, request) =>
    response.end(JSON.stringify({ result_error: "field cursor", session_token: "AQ", receipt: { command_id: request.headers["idempotency-key"] } }));
  const { client, attempts } = await startNodes(context, [sendResultError]);
  const response = await client.submit("m", "c", {});
  assert.deepEqual([response.receipt.command_id], attempts.map((attempt) => attempt.id));
  assert.throws(() => response.result, /field cursor/);
});

test("a Map or an unsafe number is not changed, however it is wrapped", () => {
  for (const inner of [{ toJSON: () => new Map() }, runInNewContext("new Map()"), Promise.resolve({})]) {
    assert.throws(() => stringifyJSON({ inner }), /field inner is a (Map|Promise)/);
  }
  for (const inner of [new Blob(["a"]), new URLSearchParams("a=b"), new Error("a"), [1].values()]) {
    assert.throws(() => stringifyJSON({ inner }), /field inner is a /);
  }
  assert.equal(stringifyJSON([new Number(2 ** 53), { toJSON: () => 2 ** 53 }]), stringifyJSON([2 ** 53, 2 ** 53]));
  assert.equal(stringifyJSON([new Date(0), Buffer.from("a")]), '["1970-01-01T00:00:00.000Z","YQ=="]');
});

test("calls that wait for a socket of a silent node go to another node", async (context) => {
  let silentPort: number | undefined;
  const answerUnlessSilent: Reply = (response, request) => {
    if (request.socket.localPort !== (silentPort ??= request.socket.localPort)) sendReceipt(response, request);
  };
  const { client, attempts } = await startNodes(context, [answerUnlessSilent], { timeoutMs: 120_000 }, [0, 0]);
  await Promise.all(Array.from({ length: 2048 }, () => client.submit("m", "c", {})));
  // The silent node was selected for half of the calls.
  assert.ok(attempts.filter((attempt) => attempt.nodeIndex === attempts[0]!.nodeIndex).length < 1024);
});

test("the retries of an unavailable partition do not delay those of another call", async (context) => {
  let healthyCount = 0;
  const refuseOnePartition: Reply = (response, request) => {
    if (request.url!.endsWith("/stopped")) refuseWith(503, "unavailable")(response.setHeader("quorate-partition", 1), request);
    else (healthyCount++ === 0 ? refuseWith(429, "overloaded") : sendReceipt)(response, request);
  };
  const { client, attempts } = await startNodes(context, [refuseOnePartition], { timeoutMs: 300_000 }, [0]);
  for (let index = 0; index < 2000; index++) client.submit("m", "stopped", {}).catch(() => {});
  await waitUntil("the retry budget is spent", () => attempts.length >= 2300);
  const previousCount = attempts.length;
  await client.submit("m", "healthy", {});
  assert.ok(attempts.length - previousCount < 1000);
});

test("a page of the feed times out only if its body stops arriving", async (context) => {
  const sendSlowly: Reply = async (response) => {
    for (let index = 0; index < 30; index++) await sleep(100, response.write(" "));
    response.end('{"records": [], "cursor": "next"}');
  };
  const { client } = await startNodes(context, [sendSlowly, (response) => response.write(" ")], { timeoutMs: 2000, attemptTimeoutMs: 2000 });
  assert.equal((await client.readChanges({ partition: 0, from: "start" })).cursor, "next");
  await assert.rejects(client.readChanges({ partition: 0, cursor: "next" }), { code: "unavailable" });
});

const refuseExcessLoad: Reply = (response, request) => refuseWith(429, "overloaded")(response.setHeader("quorate-excess-load", "true"), request);

test("excess load ends a call as overloaded at overloadTimeoutMs", async (context) => {
  const { client } = await startNodes(context, [refuseExcessLoad], { overloadTimeoutMs: 100 });
  await assert.rejects(client.submit("m", "c", {}), (error: Error & { code: string }) => error.code === "overloaded" && error.cause === undefined);
});

test("overloadTimeoutMs does not end a call that has met an outage", async (context) => {
  for (const firstReply of [refuseWith(503, "unavailable"), refuseWith(429, "overloaded"), dropConnection]) {
    const { client } = await startNodes(context, [firstReply, refuseExcessLoad, refuseExcessLoad, sendReceipt], { overloadTimeoutMs: 1 });
    await client.submit("m", "c", {});
  }
});

test("a call that begins after an outage waits for the calls of that outage", async (context) => {
  const replies: Reply[] = [(response, request) => refuseWith(503, "unavailable")(response.setHeader("quorate-partition", 1), request)];
  const { client, attempts } = await startNodes(context, replies, { timeoutMs: 300_000, overloadTimeoutMs: 1 }, [0]);
  const earlier = client.submit("m", "c", {});
  await waitUntil("the outage has lasted 3 s", () => attempts.length > 0 && attempts.at(-1)!.timeMs - attempts[0]!.timeMs > 3000);
  let laterCount = 0;
  replies[0] = (response, request) =>
    (request.url!.endsWith("/later") && laterCount++ === 0 ? refuseExcessLoad : sendReceipt)(response.setHeader("quorate-partition", 1), request);
  await Promise.all([earlier, client.submit("m", "later", {})]);
});

test("a partition that is down leaves slots to the others, and to their retries", async (context) => {
  const maxInFlight = 4;
  let healthyCount = 0;
  const refuseOnePartition: Reply = (response, request) => {
    const isStopped = request.url!.endsWith("/stopped");
    (isStopped || healthyCount++ === 0 ? refuseWith(503, "unavailable") : sendReceipt)(response.setHeader("quorate-partition", Number(isStopped)), request);
  };
  const { client, attempts } = await startNodes(context, [refuseOnePartition], { timeoutMs: 300_000, maxInFlight }, [0]);
  const ids: string[] = [];
  for (let index = 0; index < maxInFlight; index++) ids.push(await client.createCommandId());
  for (const id of ids) client.submit("m", "stopped", {}, { id }).catch(() => {});
  await waitUntil("each call has retried", () => ids.every((id) => attempts.filter((attempt) => attempt.id === id).length >= 2));
  await assert.rejects(client.submit("m", "stopped", {}), { code: "unavailable", message: /partition 1 .* maxInFlight/ });
  await client.submit("m", "healthy", {});
  assert.equal(healthyCount, 2);
});

test("a page of the feed waits out a tenant's rate", async (context) => {
  const sendPage: Reply = (response) => response.end('{"records": [], "cursor": "next"}');
  const { client } = await startNodes(context, [refuseExcessLoad, refuseExcessLoad, sendPage], { overloadTimeoutMs: 1 });
  assert.equal((await client.readChanges({ partition: 0, from: "start" })).cursor, "next");
});

test("excess load ends a query at overloadTimeoutMs, although no node reports a direct request", async (context) => {
  const refuseQuery: Reply = (response, request) => refuseWith(429, "overloaded", "0", false)(response.setHeader("quorate-excess-load", "true"), request);
  const { client } = await startNodes(context, [refuseQuery], { overloadTimeoutMs: 100 });
  await assert.rejects(client.query("m", "q", {}), (error: Error & { code: string }) => error.code === "overloaded" && error.cause === undefined);
});
