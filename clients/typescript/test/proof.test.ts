// Tests of the verifier on a real cluster's proofs, and on changed copies of them.
import assert from "node:assert/strict";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, parseProof, ProofError, stringifyJSON, TrustRoot, type Proof } from "@nivara-health/quorate";
import { Cluster, findFreePorts, quorateBinary, runProgram, waitUntil } from "./cluster.js";
import { extremeValues, moduleDirectory } from "./fixture.js";

const cluster = await Cluster.startCluster("--module", moduleDirectory);
after(() => cluster.stopCluster());
const client = new Client(cluster.config);
const trustRoot = new TrustRoot(cluster.config.trustRoot!);

const growTree = () => client.submit("fixture", "add", { id: "r01/filler" });
for (let index = 0; index < 8; index++) await growTree();
const response = await client.submit("fixture", "echo", extremeValues);
const { receipt } = response;
const founding = await client.getProof(receipt);

// Replacing n1 with n4 lengthens the membership chain.
await cluster.runCLI("cluster", "add", `http://127.0.0.1:${await findFreePorts(1)}`);
const nodes: { command: string[] }[] = JSON.parse(await readFile(cluster.filePath, "utf8")).nodes;
cluster.startProcess(...nodes[3]!.command.slice(1));
const signingKeys: string[] = await Promise.all(nodes.map(async ({ command }) => JSON.parse(await readFile(command[command.indexOf("--config") + 1]!, "utf8")).signing_key));
await cluster.runCLI("cluster", "remove", "n1");
for (let index = 0; index < 24; index++) await growTree();
const latest = (await growTree()).receipt;
await client.getProof(latest);
const proof = await client.getProof(receipt);

function getNoteText(note: string): string {
  return note.slice(0, note.lastIndexOf("\n\n") + 1);
}

/** Signs text with the keys of the nodes with nodeNumbers. */
function signNote(text: string, ...nodeNumbers: number[]): string {
  const lines = nodeNumbers.map((nodeNumber) => {
    const [, name, keyId, seed] = /^PRIVATE\+KEY\+(\w+)\+(\w+)\+(.*)$/.exec(signingKeys[nodeNumber - 1]!)!;
    const pkcs8Prefix = Buffer.from("302e020100300506032b657004220420", "hex");
    const key = createPrivateKey({ format: "der", type: "pkcs8", key: Buffer.concat([pkcs8Prefix, Buffer.from(seed!, "base64").subarray(1)]) });
    return `— ${name} ${Buffer.concat([Buffer.from(keyId!, "hex"), sign(null, Buffer.from(text), key)]).toString("base64")}\n`;
  });
  return `${text}\n${lines.join("")}`;
}

/** Returns the valid proof of a leaf with the same index in another epoch, as a restore can have discarded. */
function moveToOtherEpoch(original: Proof): Proof {
  const leaf = Buffer.from(original.leaf, "base64");
  const epoch = leaf.readBigUInt64BE(4) ^ 1n;
  leaf.writeBigUInt64BE(epoch, 4);
  const hashParts = (prefix: number, ...parts: Buffer[]) => createHash("sha256").update(Buffer.concat([Buffer.of(prefix), ...parts])).digest();
  // The last leaf of a tree has only left siblings.
  const path = [...original.leaf_index.toString(2).replaceAll("0", "")].map(() => hashParts(0));
  const root = path.reduce((hash, sibling) => hashParts(1, sibling, hash), hashParts(0, leaf));
  const origin = original.checkpoint.split("\n")[0]!.split("/").map((part, index, parts) => (index === parts.length - 3 ? epoch : part)).join("/");
  const treeSize = original.leaf_index + 1;
  return {
    ...original, leaf: leaf.toString("base64"), tree_size: treeSize, inclusion_path: path.map((hash) => hash.toString("hex")),
    audit_root: root.toString("hex"), consistency_path: [], checkpoint: signNote(`${origin}\n${treeSize}\n${root.toString("base64")}\n`, 2, 3),
  };
}

function checkRefused(change: Partial<Record<keyof Proof | "extra", unknown>>, message: RegExp): void {
  assert.throws(() => trustRoot.verifyProof({ ...proof, ...change } as Proof), { name: "ProofError", message });
}

test("a proof holds across a membership change, and says what the CLI says", async () => {
  assert.ok(proof.membership_chain.length > 1 && proof.consistency_path.length > 0);
  const verified = trustRoot.verifyProof(proof, { ...response, request: extremeValues });
  for (const [name, document] of Object.entries({ proof, response, request: extremeValues })) await writeFile(join(cluster.directory, name), stringifyJSON(document));
  const commandArguments = "audit verify --trust-root D/trust-root --request request --result response proof".split(" ");
  const printed = JSON.parse((await runProgram(quorateBinary, commandArguments, { cwd: cluster.directory })).stdout);
  assert.deepEqual(verified, {
    kind: printed.kind, commandId: printed.command_id, partition: printed.partition, epoch: BigInt(printed.epoch), logIndex: printed.log_index,
    leafIndex: printed.leaf_index, time: new Date(printed.time), codeHash: printed.code_hash, module: printed.module, callees: [], referenceVersion: 0, command: "echo",
    origin: printed.origin, checkpointSize: printed.checkpoint_size, signatureCount: printed.signature_count, memberCount: printed.member_count, caller: printed.caller,
  });
  assert.deepEqual(verified.caller, { subject: "initial", roles: ["admin"] });
});

test("a tenant's token is refused the proof of another caller, and setToken replaces it", async () => {
  const { stdout } = await runProgram(quorateBinary, ["token", "create", "clinic", "--role", "submit,audit", "--tenant", "r01/P", "--cluster", cluster.filePath]);
  const clinic = new Client({ ...cluster.config, token: stdout.trim() });
  await assert.rejects(clinic.getProof(receipt), { code: "forbidden" });
  assert.throws(() => clinic.setToken(""), TypeError);
  clinic.setToken(cluster.config.token);
  assert.equal((await clinic.getProof(receipt)).leaf, proof.leaf);
});

test("every leaf verifies at every tree size", async () => {
  const kinds = new Set<string>();
  for (let treeSize = 1; treeSize <= latest.tree_size; treeSize++) {
    await Promise.all(Array.from({ length: treeSize }, async (_, leafIndex) => {
      kinds.add(trustRoot.verifyProof(await client.getProof({ ...receipt, leaf_index: leafIndex, tree_size: treeSize })).kind);
    }));
  }
  assert.ok(kinds.has("epoch") && kinds.has("activation") && kinds.has("command"));
});

test("the proofs of an intent's leaf and of its result's leaf give its outcome", async () => {
  const paid = (await client.submit("fixture", "pay", { id: "r01/payee" })).receipt;
  const fetchDocument = async (path: string) =>
    (await fetch(`${cluster.config.urls[1]}/v1/partitions/${paid.partition}/${path}`, { headers: { authorization: `Bearer ${cluster.config.token}` } })).json();
  let trace = { results: [] as { leaf_index: number; key_prefix: string }[], tree_size: 0 };
  await waitUntil("both results are recorded", async () => (trace = await fetchDocument(`leaves/${paid.leaf_index}/effects`) as typeof trace).results.length === 2);
  const intentProof = await client.getProof(paid);
  const kinds: string[] = [];
  for (const { leaf_index, key_prefix } of trace.results) {
    const { key } = await fetchDocument(`leaves/${leaf_index}/effect-key?key_prefix=${key_prefix}`) as { key: string };
    const resultProof = await client.getProof({ ...paid, leaf_index, tree_size: trace.tree_size });
    kinds.push(trustRoot.verifyProof(resultProof).kind);
    assert.equal(trustRoot.verifyEffectResult(intentProof, resultProof, key), "applied");
    assert.throws(() => trustRoot.verifyEffectResult(intentProof, resultProof, `a${key}`), ProofError);
    assert.throws(() => trustRoot.verifyEffectResult(proof, resultProof, key), ProofError);
    assert.throws(() => trustRoot.verifyEffectResult(moveToOtherEpoch(intentProof), resultProof, key), /different histories/);
  }
  assert.deepEqual(kinds.sort(), ["effect_result", "effect_results"]);
});

test("a change of any one character of a proof is refused", () => {
  // With only the signatures that a majority needs, every one of them counts.
  const minimal = {
    ...proof,
    membership_chain: [proof.membership_chain[0]!, signNote(getNoteText(proof.membership_chain[1]!), 2, 3)],
    checkpoint: signNote(getNoteText(proof.checkpoint), 2, 3),
  };
  const text = stringifyJSON(minimal);
  trustRoot.verifyProof(parseProof(text), { receipt });
  for (let index = 0; index < text.length; index++) {
    const changed = text.slice(0, index) + String.fromCharCode(text.charCodeAt(index) ^ 1) + text.slice(index + 1);
    assert.throws(() => trustRoot.verifyProof(parseProof(changed), { receipt }), ProofError, `index ${index}`);
  }
});

test("a path of the wrong length or a missing field is refused", () => {
  for (const name of ["inclusion_path", "consistency_path"] as const) {
    const path = proof[name];
    for (const changed of [[], path.slice(1), path.slice(0, -1), [path[0], ...path], [...path, path[0]]]) checkRefused({ [name]: changed }, new RegExp(name));
  }
  for (const name of Object.keys(proof)) checkRefused({ [name]: undefined }, new RegExp(`field ${name} is`));
  checkRefused({ extra: 1 }, /"extra" is unknown/);
  checkRefused({ leaf_index: proof.tree_size }, /inclusion_path/);
  assert.throws(() => parseProof(stringifyJSON(proof).replace("{", '{"partition":7,')), ProofError);
  assert.deepEqual(parseProof(`\uFEFF${JSON.stringify(proof, null, 2).replaceAll("\n", "\r\n")}`), proof);
});

test("a checkpoint needs distinct signatures of a majority of the last membership", () => {
  const text = getNoteText(proof.checkpoint);
  assert.equal(trustRoot.verifyProof({ ...proof, checkpoint: signNote(text, 1, 2, 4) }).signatureCount, 2);
  for (const nodeNumbers of [[2], [2, 2], [1, 2]]) checkRefused({ checkpoint: signNote(text, ...nodeNumbers) }, /checkpoint is not signed by a majority/);
  checkRefused({ checkpoint: signNote(text.replace("/v1/1/", "/v1/0/"), 2, 3) }, /checkpoint is of partition 0/);
  checkRefused({ checkpoint: signNote(text.replace("quorate/", "other/"), 2, 3) }, /checkpoint is of partition 1 of other/);
  checkRefused({ checkpoint: signNote(text.replace(/\n\d+\n/, "\n1\n"), 2, 3) }, /consistency_path/);
  checkRefused({ checkpoint: signNote(text.replace(/\S+=\n/, `${Buffer.alloc(32).toString("base64")}\n`), 2, 3) }, /consistency_path/);
});

test("a proof verifies after thousands of memberships", () => {
  const chain = [...proof.membership_chain];
  while (chain.length <= 4096) {
    const parent = getNoteText(chain.at(-1)!);
    chain.push(signNote(parent.replace(/^[0-9a-f]{64}$/m, createHash("sha256").update(parent).digest("hex")), 2, 3));
  }
  assert.equal(trustRoot.verifyProof({ ...proof, membership_chain: chain }).leafIndex, proof.leaf_index);
});

test("a membership needs the trust root, or a majority of its parent", async () => {
  const [first, second] = proof.membership_chain as [string, string];
  const text = getNoteText(second);
  checkRefused({ membership_chain: [second] }, /\[0\] is not signed by the trust root/);
  checkRefused({ membership_chain: [first, signNote(text, 2, 4)] }, /\[1\] is not signed by a majority/);
  const parentHash = createHash("sha256").update(getNoteText(first)).digest("hex");
  checkRefused({ membership_chain: [first, signNote(text.replace(parentHash, "0".repeat(64)), 2, 3)] }, /does not name the preceding membership/);
  checkRefused({ membership_chain: [first, signNote(text.replace(/n2 .*\n/, "$&$&"), 2, 3)] }, /ascending order/);
  const otherPartition = await client.getProof((await client.submit("fixture", "add", { id: "r00/other" })).receipt);
  checkRefused({ membership_chain: otherPartition.membership_chain }, /\[0\] is of partition 0/);
  const otherRoot = new TrustRoot(/^n2 (.*)$/m.exec(first)![1]!);
  assert.throws(() => otherRoot.verifyProof(founding), /not signed by the trust root/);
});

test("another receipt, request or result is refused", () => {
  const checkMismatch = (change: object, message: RegExp) =>
    assert.throws(() => trustRoot.verifyProof(proof, { ...response, request: extremeValues, ...change }), message);
  for (const name of Object.keys(receipt)) checkMismatch({ receipt: { ...receipt, [name]: 99 } }, new RegExp(`differ in ${name}`));
  for (const change of [
    { unsigned: 2n ** 64n - 2n }, { unsigned: -1 }, { signed: 2n ** 63n }, { flag: false }, { flag: undefined }, { extra: 0 }, { bytes: "AP8R" },
    { single: 0.2 }, { numbers: extremeValues.numbers.slice(1) }, { elements: extremeValues.elements.slice(1) },
  ]) {
    checkMismatch({ request: { ...extremeValues, ...change } }, /request is not the one/);
    checkMismatch({ result: { ...extremeValues, ...change } }, /result is not the one/);
  }
  checkMismatch({ result: undefined, rejection: { code: "a", message: "" } }, /result is not the one/);
  checkMismatch({ result: undefined, rejection: { code: "", message: "" } }, /no code/);
  checkMismatch({ rejection: { code: "a", message: "" } }, /both/);
  checkMismatch({ request: undefined }, /request is required/);
});

test("every spelling of bytes and of a float32 that a node accepts is confirmed", async () => {
  const singles = ["1.0000000596046448", "-1.0000000596046448", "1.000000059604644775390625", "1.0000001788139343", "16777217", "1152921573326323713"];
  for (const field of [...singles.map((text) => `"single": ${text}, "double": ${text}`), '"bytes": "YWJj\\r\\nYR==\\n"']) {
    const request = `{"id": "r01/spelling", "signed": 0, "unsigned": 0, ${field}}`;
    await client.verifyReceipt({ ...(await client.submit("fixture", "echo", request)), request });
  }
});
