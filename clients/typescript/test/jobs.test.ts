// Tests of the calls for jobs, and of their OpenAPI description.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, QuorateError, type Job } from "@nivara-health/quorate";
import { Cluster, repositoryDirectory, waitUntil } from "./cluster.js";

const cluster = await Cluster.startCluster("--nodes", "1", "--module", join(repositoryDirectory, "internal/testmodules/billing"));
after(() => cluster.stopCluster());
const client = new Client(cluster.config);

async function listJobs(): Promise<Job[]> {
  const jobs = [];
  for await (const job of client.listJobs()) jobs.push(job);
  return jobs;
}

test("a job is listed, paused and cancelled, and its failed rows are read", async () => {
  const key = { module: "billing", name: "audit", id: "j:1" };
  await assert.rejects(client.getJob(key), (error) => error instanceof QuorateError && error.code === "not_found");
  // The run cannot end while this row's visit fails.
  await client.submit("billing", "put_charges", { account_id: "A", payee_id: "P", key_prefix: "c", count: 1, amount_cents: 1, invalid_millis: 86_400_000 });
  await client.submit("billing", "start_job", { name: key.name, job_id: key.id, tenant: "" });
  await waitUntil("the visit has failed", async () => (await listJobs())[0]?.run?.retrying_count === 1);
  const { failures } = await client.listJobFailures(key);
  assert.deepEqual(failures, [{ entity: "billing_account:A", key: "c0", code: "handler_error", message: "the charge is not valid yet", is_retrying: true, run_id: key.id }]);

  await client.operateJob(key, "pause");
  await waitUntil("the job is paused", async () => (await client.getJob(key)).state === "paused");
  await client.operateJob(key, "cancel");
  await waitUntil("the job is cancelled", async () => (await client.getJob(key)).state === "cancelled");
  await assert.rejects(client.operateJob({ ...key, tenant: "r05/P1" }, "resume"), { code: "not_found" });
});

test("the OpenAPI document has the fields of a job", async () => {
  const document = JSON.parse(await cluster.runCLI("module", "openapi", "billing"));
  assert.ok(document.paths["/v1/jobs/billing/audit/{job_id}/cancel-run"].post);
  const { job, failures } = await client.listJobFailures({ module: "billing", name: "audit", id: "j:1" });
  for (const [name, value] of Object.entries({ Job: job, JobRun: job.run!, JobFailure: failures[0]! })) {
    const { properties, required } = document.components.schemas[name];
    assert.deepEqual(Object.keys(value).filter((field) => !(field in properties)), []);
    assert.deepEqual(required.filter((field: string) => !(field in value)), []);
  }
});
