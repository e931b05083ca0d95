// Runs the transcripts and vectors of clients/conformance.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Client, deriveCommandId, QuorateError } from "@nivara-health/quorate";
import { repositoryDirectory } from "./cluster.js";

interface Case {
  name: string;
  urls: string[];
  certificate_authority: string;
  control_url: string;
  timeout_ms?: number;
  overload_timeout_ms?: number;
  max_in_flight?: number;
  is_query: boolean;
  is_batch: boolean;
  command_id?: string;
  request: string;
  background_ids: string[];
  background_request: string;
}

async function playTranscript(scripted: Case): Promise<void> {
  const client = new Client({
    urls: scripted.urls, token: "token", certificateAuthority: scripted.certificate_authority,
    timeoutMs: scripted.timeout_ms, overloadTimeoutMs: scripted.overload_timeout_ms, maxInFlight: scripted.max_in_flight,
  });
  for (const id of scripted.background_ids) client.submit("claims", "submit", scripted.background_request, { id }).catch(() => {});
  await fetch(`${scripted.control_url}/ready`);
  const call = scripted.is_query
    ? client.query("claims", "get", scripted.request).then(() => ({}))
    : client.submit("claims", "submit", scripted.request, { id: scripted.command_id, priority: scripted.is_batch ? "batch" : undefined })
      .then(({ receipt }) => ({ command_id: receipt.command_id }));
  const report = await call.catch((error: QuorateError) => ({ code: error.code ?? error.name, message: error.message, command_id: error.commandId }));
  client.close();
  const verdict = await fetch(`${scripted.control_url}/report`, { method: "POST", body: JSON.stringify(report) });
  assert.equal(await verdict.text(), "");
}

test("transcripts", { concurrency: true }, async (context) => {
  const mock = spawn("go", ["run", "./internal/verify/clienttest/mocknode", "clients/conformance/transcripts"], { cwd: repositoryDirectory, stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => void mock.stdin.end());
  const [line] = await once(createInterface(mock.stdout), "line");
  await Promise.all((JSON.parse(line) as Case[]).map((scripted) => context.test(scripted.name, { timeout: 120_000 }, () => playTranscript(scripted))));
});

test("derived command IDs match the vectors", async () => {
  const vectors: { key: string; time: string; id: string }[] = JSON.parse(await readFile(join(repositoryDirectory, "clients/conformance/derived-ids.json"), "utf8"));
  for (const { key, time, id } of vectors) {
    if (id) assert.equal(deriveCommandId(key, new Date(time)), id);
    else assert.throws(() => deriveCommandId(key, new Date(time)), /key|creationTime/);
  }
});
