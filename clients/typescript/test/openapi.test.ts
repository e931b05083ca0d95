// openapi-backend validates each module's document, and then real requests and responses against it.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { OpenAPIBackend } from "openapi-backend";
import { Ajv } from "ajv";
import addFormats from "ajv-formats";
import { Client, stringifyJSON } from "@nivara-health/quorate";
import { Cluster, repositoryDirectory } from "./cluster.js";
import { extremeValues, moduleDirectory } from "./fixture.js";

const cluster = await Cluster.startCluster("--module", moduleDirectory);
after(() => cluster.stopCluster());
await cluster.runCLI("module", "deploy", join(repositoryDirectory, "examples/claims"));
const client = new Client(cluster.config);
const authorization = `Bearer ${cluster.config.token}`;

function fetchDocument(module: string): Promise<Response> {
  return fetch(`${cluster.config.urls[0]}/v1/modules/${module}/openapi`, { headers: { authorization } });
}

/** With strict, init throws unless the document is valid OpenAPI 3.0. */
async function loadAPI(module: string): Promise<OpenAPIBackend> {
  const definition = JSON.parse(await (await fetchDocument(module)).text());
  return new OpenAPIBackend({ definition, strict: true, customizeAjv: (ajv) => addFormats.default(ajv).addFormat("uint64", true) }).init();
}

/** Sends a request as the document describes it. The document and the node must agree on its validity, and the response must suit the document. */
async function callOperation(api: OpenAPIBackend, operationId: string, request: object, expectedStatus = 200): Promise<any> {
  const { path, method } = api.router.getOperation(operationId)!;
  const headers = { authorization, "content-type": "application/json", "idempotency-key": await client.createCommandId() };
  const body = stringifyJSON(request);
  const response = await fetch(cluster.config.urls[0] + path, { method, headers, body });
  const document = await response.json();
  assert.equal(response.status, expectedStatus, JSON.stringify(document));
  assert.equal(api.validator.validateRequest({ path, method, headers, body: JSON.parse(body) }).valid, expectedStatus === 200, body);
  if (response.ok) {
    assert.equal(api.validator.validateResponse(document, operationId, 200).errors, null);
  } else {
    // The library validates only application/json responses, so the schema of this media type is applied directly.
    const { content } = api.router.getOperation(operationId)!.responses!.default as any;
    assert.ok(new Ajv().validate(content[response.headers.get("content-type")!].schema, document));
  }
  return document;
}

test("the CLI prints the route's document, whose version is the active code hash", async () => {
  const printed = JSON.parse(await cluster.runCLI("module", "openapi", "fixture"));
  assert.deepEqual(await (await fetchDocument("fixture")).json(), printed);
  assert.equal(printed.info.version, (await client.submit("fixture", "add", { id: "a" })).receipt.code_hash);
  assert.equal((await fetchDocument("absent")).status, 404);
  await assert.rejects(cluster.runCLI("module", "openapi", "absent"), /module "absent" is not deployed/);
});

test("every operation of claims answers as its document says", async () => {
  const api = await loadAPI("claims");
  const provider = { provider_id: "r01/P" };
  const claim = { claim_id: "C1", member_id: "r00/M" };
  const plan = { member_id: "r00/M", deductible_cents: 100, coinsurance_percent: 20, out_of_pocket_max_cents: 9000 };
  const requests = {
    register_provider: { ...provider, bank_account: "021000021-1234" },
    update_provider: { ...provider, bank_account: "021000021-5678" },
    enroll_member: { ...plan, coverage_start: "2020-01-01", coverage_end: "2020-12-31" },
    update_member: { ...plan, coverage_start: "2020-01-01", coverage_end: "2099-12-31" },
    submit_claim: { ...claim, ...provider, service_date: "2026-03-01", lines: [{ procedure_code: "TEST", billed_cents: 5000 }] },
    replace_claim: { ...claim, ...provider, service_date: "2026-03-01", lines: [{ procedure_code: "TEST", billed_cents: 6000, units: 2 }] },
    renew_member: { ...plan, coverage_start: "2100-07-01", coverage_end: "2101-06-30", plan_year_start_month: 7 },
    check_eligibility: { member_id: "r00/M", service_date: "2026-03-01" },
    get_claim: claim,
    list_claims: provider,
    get_ledger: provider,
    reverse_claim: { ...claim, ...provider },
    reissue_payouts: provider,
    set_fees: { fees: [{ procedure_code: "G0008", fee_cents: 3000 }] },
    get_fee: { procedure_code: "G0008" },
    delete_orphaned_claims: { job_id: "orphans-1" },
  };
  // jobs.test.ts has the routes that operate a job.
  const handlerOperations = api.router.getOperations().filter((operation) => !operation.path.startsWith("/v1/jobs/"));
  assert.deepEqual(handlerOperations.map((operation) => operation.operationId).sort(), Object.keys(requests).sort());
  for (const [operationId, request] of Object.entries(requests)) assert.ok((await callOperation(api, operationId, request)).result, operationId);
  assert.ok((await callOperation(api, "submit_claim", requests.submit_claim)).rejection);
  assert.ok((await callOperation(api, "get_ledger", { provider_id: "r01/absent" })).rejection);
});

test("the document and the node accept the same requests", async () => {
  const api = await loadAPI("fixture");
  const minimal = { id: "a", signed: 0, unsigned: 0 };
  for (const request of [minimal, extremeValues, { ...minimal, small: 127 }]) await callOperation(api, "echo", request);
  for (const change of [
    { id: undefined }, { extra: 1 }, { unsigned: -1 }, { small: 128 }, { small: -129 }, { signed: 0.5 }, { flag: null }, { double: "NaN" },
    { bytes: "***" }, { numbers: 1 }, { inner: {} }, { elements: [{ text: "", extra: 1 }] },
  ]) {
    await callOperation(api, "echo", { ...minimal, ...change }, 400);
  }
});

test("the document refuses responses that a node never sends", async () => {
  const api = await loadAPI("fixture");
  const response = await callOperation(api, "add", { id: "a" });
  for (const change of [
    { result: undefined }, { result: {} }, { result: { total: "1" } }, { rejection: { code: "a", message: "b" } },
    { receipt: undefined }, { receipt: { ...response.receipt, epoch: 1 } },
  ]) {
    assert.equal(api.validator.validateResponse({ ...response, ...change }, "add", 200).valid, false, JSON.stringify(change));
  }
});
