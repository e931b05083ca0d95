// "npm run latency" times single requests through each interface, interleaved, on an idle cluster of 5 nodes.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { Agent, request as sendRequest } from "node:http";
import { join } from "node:path";
import { Client, Session, TrustRoot, type Receipt } from "@nivara-health/quorate";
import { Cluster, quorateBinary, runProgram } from "./cluster.js";

const warmUpCount = 20;
const roundCount = Number(process.argv[2] ?? 200);

const cluster = await Cluster.startCluster("--nodes", "5", "--partitions", "8");
const client = new Client(cluster.config);
const trustRoot = new TrustRoot(cluster.config.trustRoot!);
const agent = new Agent({ keepAlive: true });
const session = new Session();
const provider = { provider_id: "r05/P" };
await client.submit("claims", "register_provider", { ...provider, bank_account: "021000021-1234" });
await client.submit("claims", "enroll_member", {
  member_id: "r05/M", deductible_cents: 0, coinsurance_percent: 20, out_of_pocket_max_cents: 9000, coverage_start: "2020-01-01", coverage_end: "2099-12-31",
});

const samplesMs = new Map<string, Map<string, number[]>>();
let round = 0;
let claimCount = 0;

function recordSample(operation: string, interfaceName: string, elapsedMs: number): void {
  if (round < warmUpCount) return;
  const row = samplesMs.get(operation) ?? samplesMs.set(operation, new Map()).get(operation)!;
  (row.get(interfaceName) ?? row.set(interfaceName, []).get(interfaceName)!).push(elapsedMs);
}

async function timeCall<Value>(operation: string, interfaceName: string, run: () => Promise<Value> | Value): Promise<Value> {
  const start = performance.now();
  const value = await run();
  recordSample(operation, interfaceName, performance.now() - start);
  return value;
}

interface HTTPCall {
  path: string;
  headers?: Record<string, string>;
  body?: object;
}

/** Times curl by its own clock, which covers a new connection, and then a kept-alive connection. Nodes take turns. */
async function timeHTTP(operation: string, createCall: () => Promise<HTTPCall> | HTTPCall): Promise<void> {
  for (const interfaceName of ["curl", "HTTP, kept alive"]) {
    const call = await createCall();
    const url = cluster.config.urls[round % cluster.config.urls.length] + call.path;
    const headers = { ...call.headers, authorization: `Bearer ${cluster.config.token}` };
    const body = call.body && JSON.stringify(call.body);
    if (interfaceName === "curl") {
      const options = [...Object.entries(headers).flatMap(([name, value]) => ["-H", `${name}: ${value}`]), ...(body ? ["-d", body] : [])];
      const { stdout } = await runProgram("curl", ["--fail", "--silent", "--noproxy", "*", "--write-out", "%{time_total}", ...options, url]);
      assert.doesNotMatch(stdout, /"rejection"/);
      recordSample(operation, interfaceName, 1000 * Number(stdout.split("\n").at(-1)));
      continue;
    }
    const status = await timeCall(operation, interfaceName, () => new Promise((resolve, reject) => {
      const request = sendRequest(url, { agent, method: body ? "POST" : "GET", headers }, (response) => response.resume().on("end", () => resolve(response.statusCode)));
      request.on("error", reject).end(body);
    }));
    assert.equal(status, 200);
  }
}

function createClaim(lineCount: number): object {
  const lines = Array.from({ length: lineCount }, (_, index) => ({ procedure_code: "TEST", billed_cents: 100 + index }));
  return { claim_id: `C${claimCount++}`, member_id: "r05/M", ...provider, service_date: "2026-03-01", lines };
}

/** Returns a receipt that no checkpoint covers yet. */
async function submitClaim(): Promise<Receipt> {
  return (await client.submit("claims", "submit_claim", createClaim(1))).receipt;
}

for (let count = 0; count < 1000; count++) await submitClaim();

for (; round < warmUpCount + roundCount; round++) {
  for (const lineCount of [1, 999]) {
    const operation = `${lineCount}-line claim`;
    await timeHTTP(operation, async () => ({
      path: "/v1/commands/claims/submit_claim", headers: { "idempotency-key": await client.createCommandId() }, body: createClaim(lineCount),
    }));
    const request = createClaim(lineCount);
    const response = await timeCall(operation, "TypeScript", () => client.submit("claims", "submit_claim", request, { session }));
    assert.ok(response.result);
    await timeCall(operation, "CLI", () => cluster.runCLI("submit", "claims", "submit_claim", JSON.stringify(createClaim(lineCount))));

    const proof = await client.getProof(response.receipt);
    for (const [name, document] of Object.entries({ proof, response, request })) await writeFile(join(cluster.directory, name), JSON.stringify(document));
    await timeCall(`Verification, ${operation}`, "TypeScript", () => trustRoot.verifyProof(proof, { ...response, request }));
    const commandArguments = "audit verify --trust-root D/trust-root --request request --result response proof".split(" ");
    await timeCall(`Verification, ${operation}`, "CLI", () => runProgram(quorateBinary, commandArguments, { cwd: cluster.directory }));
  }
  for (const consistency of ["strong", "session"] as const) {
    const operation = `Read, ${consistency}`;
    await timeHTTP(operation, () => ({ path: `/v1/queries/claims/get_ledger?consistency=${consistency}`, headers: { "session-token": session.getToken() }, body: provider }));
    assert.ok((await timeCall(operation, "TypeScript", () => client.query("claims", "get_ledger", provider, { consistency, session }))).result);
    const flags = ["--consistency", consistency, "--session-token", session.getToken()];
    await timeCall(operation, "CLI", () => cluster.runCLI("query", "claims", "get_ledger", JSON.stringify(provider), ...flags));
  }
  for (const limit of [10, 1000]) {
    const operation = `Page of ${limit} claims`;
    const request = { ...provider, limit };
    await timeHTTP(operation, () => ({ path: "/v1/queries/claims/list_claims", body: request }));
    assert.ok((await timeCall(operation, "TypeScript", () => client.query("claims", "list_claims", request))).result);
    await timeCall(operation, "CLI", () => cluster.runCLI("query", "claims", "list_claims", JSON.stringify(request)));
  }
  const operation = "Proof of a new receipt";
  await timeHTTP(operation, async () => {
    const receipt = await submitClaim();
    return { path: `/v1/partitions/${receipt.partition}/proofs/${receipt.leaf_index}?tree_size=${receipt.tree_size}` };
  });
  const receipt = await submitClaim();
  await timeCall(operation, "TypeScript", () => client.getProof(receipt));
  await writeFile(join(cluster.directory, "response"), JSON.stringify({ receipt: await submitClaim() }));
  await timeCall(operation, "CLI", () => cluster.runCLI("audit", "proof", "response"));
  await timeCall("Process start alone", "CLI", () => runProgram(quorateBinary, ["version"]));
}

function formatPercentiles(samples: number[]): string {
  samples.sort((a, b) => a - b);
  return [0.5, 0.9].map((share) => samples[Math.floor(share * samples.length)]!.toFixed(1)).join(" / ");
}

console.log(`Milliseconds, p50 / p90 of ${roundCount} requests`);
console.table(Object.fromEntries([...samplesMs].map(([operation, row]) => [operation, Object.fromEntries([...row].map(([name, samples]) => [name, formatPercentiles(samples)]))])));
agent.destroy();
await cluster.stopCluster();
