// Tests of the verifier on the proof of a claim that three modules have settled.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, TrustRoot, type Proof } from "@nivara-health/quorate";
import { Cluster, repositoryDirectory } from "./cluster.js";

const modulesDirectory = join(repositoryDirectory, "examples/claims/modules");
const cluster = await Cluster.startCluster("--module", join(modulesDirectory, "eligibility"));
after(() => cluster.stopCluster());
for (const name of ["payout", "adjudication"]) await cluster.runCLI("module", "deploy", join(modulesDirectory, name));
const client = new Client(cluster.config);
const trustRoot = new TrustRoot(cluster.config.trustRoot!);

const [member_id, provider_id] = ["r00/M1", "r01/P1"];
await client.submit("eligibility", "enroll_member", {
  member_id, deductible_cents: 0, coinsurance_percent: 0, out_of_pocket_max_cents: 0, coverage_start: "2020-01-01", coverage_end: "2020-12-31",
});
await client.submit("payout", "register_provider", { provider_id, bank_account: "A1" });
await client.submit("adjudication", "set_fees", { fees: [{ procedure_code: "X1", fee_cents: 70 }] });
const request = { claim_id: "C1", member_id, provider_id, service_date: "2020-06-15", lines: [{ procedure_code: "X1", billed_cents: 100 }] };
const response = await client.submit("adjudication", "submit_claim", request);
const proof = await client.getProof(response.receipt);

test("a proof names every module that ran", () => {
  assert.equal(response.rejection, undefined);
  const verified = trustRoot.verifyProof(proof, { ...response, request });
  assert.deepEqual([verified, ...verified.callees].map(({ module }) => module), ["adjudication", "eligibility", "payout"]);
});

test("a proof with changed callees is refused", () => {
  const [first, second] = proof.callees!;
  for (const [callees, message] of [
    [undefined, /callees has 0 elements/],
    [[second, first], /callees\[0\]\.code_hash/],
    [[first, { ...second, module: "other" }], /callees\[1\]\.module/],
    [[first, { ...second, code: first!.code }], /code\.preimage/],
    [[first, { ...second, extra: 1 }], /field callees/],
  ] as const) {
    assert.throws(() => trustRoot.verifyProof({ ...proof, callees } as unknown as Proof), { name: "ProofError", message });
  }
});
