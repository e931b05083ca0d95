// Prepares state in the cluster of `quorate dev` that QUORATE_CLUSTER names.

/** @import {Intent, Receipt, Status} from "../assets/documents.js" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

/** Ends a test that would otherwise hang; it is not a target. */
export const WAIT_TIMEOUT_MS = 60_000;

export const clusterFilePath = getVariable("QUORATE_CLUSTER");

/** @type {{token: string, trust_root: string, gateway: {url: string}, nodes: {id: string, url: string, pid: number}[]}} */
export const cluster = JSON.parse(readFileSync(clusterFilePath, "utf8"));

export const nodeUrl = cluster.nodes[0]?.url ?? "";

/** @param {string} name */
function getVariable(name) {
  return process.env[name] ?? assert.fail(`${name} is not set; run go test -tags browser ./e2e -run TestConsole`);
}

/** Returns the standard output. @param {...string} commandArguments */
export function runQuorate(...commandArguments) {
  return execFileSync(getVariable("QUORATE_EXECUTABLE"), commandArguments, { encoding: "utf8", stdio: "pipe" }).trim();
}

/** @template T @param {string} path @returns {Promise<T>} */
export async function fetchDocument(path) {
  const response = await fetch(nodeUrl + path, { headers: { Authorization: `Bearer ${cluster.token}` } });
  assert.equal(response.status, 200, path);
  return response.json();
}

/** @returns {Promise<Status>} */
export function fetchStatus() {
  return fetchDocument("/v1/status");
}

/** Returns the first truthy result. @template T @param {() => Promise<T>} check */
export async function waitUntil(check) {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; Date.now() < deadline; await setTimeout(50)) {
    const result = await check();
    if (result) {
      return result;
    }
  }
  return assert.fail(`still false after ${WAIT_TIMEOUT_MS} ms: ${check}`);
}

/** @param {string} handler @param {object} request @returns {{receipt: Receipt}} */
export function submitCommand(handler, request) {
  const response = JSON.parse(runQuorate("submit", "claims", handler, JSON.stringify(request)));
  assert.equal(response.rejection, undefined);
  return response;
}

/** @param {string} handler @param {object} request @param {string} commandId */
export function postCommand(handler, request, commandId) {
  const headers = { Authorization: `Bearer ${cluster.token}`, "Idempotency-Key": commandId };
  return fetch(`${nodeUrl}/v1/commands/claims/${handler}`, { method: "POST", headers, body: JSON.stringify(request) });
}

/** Creates a member on partition 0 and a provider, and returns a claim between them. @param {string} name */
export function prepareClaim(name, providerPartition = 1) {
  const ids = { member_id: `r00/${name}`, provider_id: `r0${providerPartition}/${name}` };
  submitCommand("register_provider", { provider_id: ids.provider_id, bank_account: "021000021-1234" });
  submitCommand("enroll_member", {
    member_id: ids.member_id, deductible_cents: 0, coinsurance_percent: 0, out_of_pocket_max_cents: 0, coverage_start: "2026-01-01", coverage_end: "2026-12-31",
  });
  return { ...ids, claim_id: "C1", service_date: "2026-06-01", lines: [{ procedure_code: "TEST", billed_cents: 1234 }] };
}

/** Makes the gateway refuse a pending intent for good, by using its key for another body. @param {number} partition */
export async function occupyPendingKey(partition) {
  /** @type {{intents: Intent[]}} */
  const { intents } = await fetchDocument(`/v1/partitions/${partition}/effects?gateway=bank&pending=true`);
  const key = intents.at(-1)?.key ?? assert.fail(`partition ${partition} has no pending intent`);
  const response = await fetch(`${cluster.gateway.url}/v1/payouts`, { method: "POST", headers: { "Idempotency-Key": key }, body: '{"amount_cents": 1}' });
  assert.equal(response.status, 200);
  return key;
}
