// Tests on a real cluster with TLS.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, Session } from "@nivara-health/quorate";
import { Cluster } from "./cluster.js";
import { extremeValues, moduleDirectory, type Counter } from "./fixture.js";

const cluster = await Cluster.startCluster("--tls", "--module", moduleDirectory);
after(() => cluster.stopCluster());
const client = new Client(cluster.config);

test("a command that is submitted again under its ID returns the first receipt", async () => {
  const id = await client.createCommandId();
  const first = await client.submit<Counter>("fixture", "add", { id: "r00/replay", amount: 5 }, { id });
  const second = await client.submit<Counter>("fixture", "add", '{"amount": 5, "id": "r00/replay"}', { id: id.toUpperCase() });
  assert.deepEqual([first.replayed, second.replayed, second.result, second.receipt], [false, true, { total: 5 }, first.receipt]);
  assert.deepEqual(await client.findReceipt(id, "fixture_counter:r00/replay"), first.receipt);
  await assert.rejects(client.submit("fixture", "add", { id: "r00/replay", amount: 6 }, { id }), { code: "id_conflict", commandId: id });
});

test("a rejection is a response with a receipt", async () => {
  const request = { id: "r00/rejected", amount: -1 };
  const response = await client.submit("fixture", "add", request);
  assert.equal(response.rejection?.code, "negative_amount");
  assert.equal((await client.verifyReceipt({ ...response, request })).command, "add");
  assert.equal((await client.query("fixture", "get", { id: "r00/rejected" })).rejection?.code, "unknown_counter");
});

test("every field type survives a round trip, and its proof confirms it", async () => {
  const request = { ...extremeValues, bytes: Buffer.from([0, 255, 16]) };
  const response = await client.submit("fixture", "echo", request);
  assert.deepEqual(response.result, extremeValues);
  assert.equal((await client.verifyReceipt({ ...response, request })).command, "echo");

  const zeros = { id: "r00/zeros", signed: 0, unsigned: 0n, double: -0, flag: false, bytes: "", inner: { text: "" }, numbers: [], small: undefined };
  await client.verifyReceipt({ ...(await client.submit("fixture", "echo", zeros)), request: zeros });
});

test("a number that may have been rounded is refused for an integer field", async () => {
  const request = { id: "r00/rounded", signed: 2 ** 53, unsigned: 0 };
  await assert.rejects(client.submit("fixture", "echo", request), { code: "invalid_request", message: /field signed: expected an integer/ });
  assert.equal((await client.submit("fixture", "echo", { ...request, signed: 0, double: 2 ** 53 })).result?.double, 2n ** 53n);
});

test("refusals have the codes of the HTTP API", async () => {
  await assert.rejects(client.submit("fixture", "add", {}), { code: "invalid_request", message: /field id: is required/ });
  await assert.rejects(client.submit("fixture", "../../status", {}), { code: "not_found" });
  await assert.rejects(client.submit("fixture", "add", { id: "x".repeat(1 << 20) }), { code: "too_large" });
  await assert.rejects(client.submit("fixture", "add", { id: "a" }, { id: crypto.randomUUID() }), { code: "invalid_request" });
  await assert.rejects(client.submit("fixture", "add", { id: "a" }, { id: "00000000-0001-7000-8000-000000000000" }), { code: "too_old" });
  await assert.rejects(new Client({ ...cluster.config, token: "wrong" }).query("fixture", "get", { id: "a" }), { code: "unauthenticated" });
});

test("nothing is sent to a node whose certificate has an unknown authority", async () => {
  const id = await client.createCommandId();
  const untrusting = new Client({ ...cluster.config, certificateAuthority: undefined });
  await assert.rejects(untrusting.submit("fixture", "add", { id: "r00/tls" }, { id }), {
    code: "invalid_config", commandId: id, message: /nothing was executed.*https:\/\/127\.0\.0\.1.*certificate/,
  });
  const plaintext = new Client({ ...cluster.config, urls: cluster.config.urls.map((url) => url.replace("https", "http")) });
  await assert.rejects(plaintext.submit("fixture", "add", { id: "r00/tls" }), { code: "invalid_config", message: /expects https/ });
});

test("command IDs follow the cluster's clock when the local clock is a day off", async (context) => {
  const readClock = Date.now;
  for (const skewMs of [86_400_000, -86_400_000]) {
    context.mock.method(Date, "now", () => readClock() + skewMs);
    assert.ok((await new Client(cluster.config).submit("fixture", "add", { id: "r00/skew" })).receipt);
  }
});

test("a session that concurrent commands share covers all of them", async () => {
  const session = new Session();
  const responses = await Promise.all(Array.from({ length: 40 }, (_, index) => client.submit("fixture", "add", { id: `r0${index % 2}/session`, amount: 1 }, { session })));
  const token = session.getToken();
  for (const response of responses) session.mergeToken(response.session_token);
  assert.equal(session.getToken(), token);
  for (const url of cluster.config.urls) {
    const reader = new Client({ ...cluster.config, urls: [url] });
    for (const id of ["r00/session", "r01/session"]) {
      assert.deepEqual((await reader.query("fixture", "get", { id }, { consistency: "session", session: new Session(token) })).result, { total: 20 });
    }
  }
});

/** Adds 1 to a counter of partition 0 from 16 loops, and checks that each command ran once. injectFault runs amid them. */
async function checkExactlyOnce(id: string, injectFault: () => void): Promise<void> {
  const commandCount = 800;
  const totals: number[] = [];
  await Promise.all(Array.from({ length: 16 }, async () => {
    const session = new Session();
    for (let index = 0; index < commandCount / 16; index++) {
      const request = { id, amount: 1 };
      const response = await client.submit<Counter>("fixture", "add", request, { session });
      if (totals.push(response.result!.total) === commandCount / 4) injectFault();
      if (index % 10 !== 0) continue;
      const read = await client.query<Counter>("fixture", "get", { id }, { consistency: "session", session });
      assert.ok(read.result!.total >= response.result!.total);
      await client.verifyReceipt({ ...response, request });
    }
  }));
  assert.deepEqual(totals.sort((a, b) => a - b), Array.from({ length: commandCount }, (_, index) => index + 1));
  assert.deepEqual((await client.query("fixture", "get", { id })).result, { total: commandCount });
}

test("each command runs once when the leader is paused", async () => {
  const leader = await cluster.findLeader(0);
  await checkExactlyOnce("r00/paused", () => process.kill(leader.pid, "SIGSTOP")).finally(() => process.kill(leader.pid, "SIGCONT"));
});

test("each command runs once when the leader is killed", async () => {
  const leader = await cluster.findLeader(0);
  await checkExactlyOnce("r00/killed", () => process.kill(leader.pid, "SIGKILL"));
  assert.notEqual((await cluster.findLeader(0)).id, leader.id);
});
