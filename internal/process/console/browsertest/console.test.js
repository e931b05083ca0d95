// Expects three nodes, three partitions with one replica each, and two versions of claims.

/** @import {Module} from "../assets/documents.js" */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { createUuidV7 } from "../assets/api.js";
import { listAnswered } from "../assets/partial.js";
import { followReceipt, openConsole, openPage, performAction, saveScreenshot, signIn, waitForText } from "./browser.js";
import { cluster, clusterFilePath, fetchDocument, fetchStatus, nodeUrl, occupyPendingKey, postCommand, prepareClaim, runQuorate, submitCommand, waitUntil } from "./cluster.js";

const EFFECTS = "Payouts and other effects";

/** @param {string} providerId */
function queryLedger(providerId) {
  return JSON.parse(runQuorate("query", "claims", "get_ledger", JSON.stringify({ provider_id: providerId }))).result;
}

/** Returns the key of an intent that will need review. @param {string} name */
async function createIntentForReview(name) {
  runQuorate("effects", "pause");
  submitCommand("submit_claim", prepareClaim(name));
  const key = await occupyPendingKey(1);
  runQuorate("effects", "resume");
  return key;
}

test("signing in and out", async (t) => {
  const page = await openConsole(t, "unknown");
  await page.getByRole("alert").filter({ hasText: "unauthenticated" }).waitFor();
  await page.getByLabel("cluster file").setInputFiles(clusterFilePath);
  await waitForText(page, "Partitions", "serving");
  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length + document.cookie.length), 0);
});

test("a gateway is paused before its first intent", async (t) => {
  const page = await openConsole(t);
  await openPage(page, "Outbox");
  await performAction(page, "Pause bank");
  assert.deepEqual(listAnswered((await fetchStatus()).partitions).map((partition) => partition.outboxes[0]?.paused), [true, true, true]);
  runQuorate("effects", "resume");
});

test("the overview shows leaders, and the commands of another node's partition", async (t) => {
  const page = await openConsole(t);
  await waitForText(page, "Partitions", "serving");
  const { partitions } = await fetchStatus();
  const leaderCells = page.getByRole("region", { name: "Partitions", exact: true }).locator("td:nth-child(3)");
  assert.deepEqual(await leaderCells.allTextContents(), partitions.map((partition) => partition.leader));
  await waitForText(page, "Rate", "Commands 0/s");

  const remote = partitions.find((partition) => partition.leader !== "n1");
  await waitUntil(async () => {
    submitCommand("register_provider", { provider_id: `r0${remote?.id}/${crypto.randomUUID()}`, bank_account: "1" });
    return /Commands [1-9].*p50 [\d.]+ msp99 [\d.]+ ms/.test((await page.locator(".legend").allTextContents()).join());
  });
  assert.match((await page.locator(".chart path.accent").first().getAttribute("d")) ?? "", /L/);
});

test("the load page names a busy entity, and sorts the partitions by a column", async (t) => {
  const page = await openConsole(t);
  await openPage(page, "Load");
  const providerID = `r02/${crypto.randomUUID()}`;
  submitCommand("register_provider", { provider_id: providerID, bank_account: "0" });
  await page.getByRole("button", { name: "Commands/s order" }).click();
  let accountNumber = 0;
  await waitUntil(async () => {
    submitCommand("update_provider", { provider_id: providerID, bank_account: String(++accountNumber) });
    return new RegExp(`^2serving.*provider ${providerID}`).test((await page.locator("tbody tr").first().textContent()) ?? "");
  });
  await page.getByRole("button", { name: "Partition order" }).click();
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["0", "1", "2"]);
});

test("a receipt leads to its code, proof and payout", async (t) => {
  const claim = prepareClaim("followed");
  const response = submitCommand("submit_claim", claim);
  await waitUntil(async () => queryLedger(claim.provider_id).payout_settled_cents === 1234);
  const page = await openConsole(t);
  await followReceipt(page, response);
  await waitForText(page, "Receipt", response.receipt.command_id);
  await waitForText(page, "Code version", new RegExp(`claimsversion 2active.*${response.receipt.code_hash}`));
  await waitForText(page, "Proof", new RegExp(`verified.*${response.receipt.audit_root}`));
  await waitForText(page, EFFECTS, /[a-z2-7]{13,}1appliedapplied at/);
  assert.equal(await page.getByRole("region", { name: EFFECTS }).locator("tbody tr").count(), 1);

  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download proof" }).click();
  const verified = JSON.parse(runQuorate("audit", "verify", "--trust-root", cluster.trust_root, await (await download).path()));
  assert.equal(verified.command_id, response.receipt.command_id);
});

test("only the result or rejection that the leaf binds is accepted", async (t) => {
  const claim = prepareClaim("edited");
  const response = submitCommand("submit_claim", claim);
  const rejected = await (await postCommand("submit_claim", claim, createUuidV7(Date.now()))).json();
  const page = await openConsole(t);
  const countVerified = () => page.getByText("verified").count();
  const text = JSON.stringify(response);
  for (const edited of [
    text.replace('"plan_paid_cents":1234', '"plan_paid_cents":9234'), { ...response, receipt: rejected.receipt }, { ...rejected, receipt: response.receipt },
    { ...rejected, rejection: { ...rejected.rejection, code: "not_covered" } },
  ]) {
    await followReceipt(page, edited);
    await page.getByRole("alert").filter({ hasText: "not the one in the leaf" }).waitFor();
    assert.equal(await countVerified(), 0);
    assert.equal(page.url(), `${nodeUrl}/console/#command`);
  }
  for (const [pasted, expectedText] of [[rejected.receipt, "Outcomeunknown"], [rejected, "Outcomerejectedduplicate_claim"]]) {
    await followReceipt(page, pasted);
    await waitForText(page, "Proof", expectedText);
    assert.equal(await countVerified(), 0);
  }
  await saveScreenshot(page, "rejected claim");
  await followReceipt(page, response);
  await waitForText(page, "Proof", "Outcomeverified");
  await page.getByLabel("Request (optional)").fill(JSON.stringify(claim));
  assert.equal(await countVerified(), 0);
  await page.getByRole("button", { name: "Follow receipt" }).click();
  await waitForText(page, "Proof", "verifiedThe leaf binds the pasted request and result");
  await page.reload();
  await waitForText(page, "Audit leaf: command", response.receipt.command_id);
});

test("a refresh keeps the focus, the scroll position and a click in progress", async (t) => {
  submitCommand("submit_claim", prepareClaim("refresh"));
  const page = await openConsole(t);
  await page.setViewportSize({ width: 480, height: 800 });
  await openPage(page, "Outbox");
  const link = page.getByRole("link", { name: "bank, partition 1" });
  const scrolled = page.getByRole("region", { name: "Outboxes" }).locator(".scroll");
  await link.focus();
  await link.hover(); // This scrolls the link into view.
  await scrolled.evaluate((element) => (element.scrollLeft = 20));
  await page.mouse.down();
  const initialText = await scrolled.textContent();
  submitCommand("submit_claim", prepareClaim("refresh-again"));
  await waitUntil(async () => (await scrolled.textContent()) !== initialText);
  assert.equal(await scrolled.evaluate((element) => element.scrollLeft), 20);
  assert.equal(await link.evaluate((element) => element === document.activeElement), true);
  await page.mouse.up();
  await page.waitForURL(/#outbox\/1\/bank$/);
});

test("a gateway's last error is shown", async (t) => {
  const setDown = (/** @type {boolean} */ down) => fetch(`${cluster.gateway.url}/control`, { method: "POST", body: JSON.stringify({ down }) });
  await setDown(true);
  t.after(() => setDown(false));
  const claim = prepareClaim("outage");
  submitCommand("submit_claim", claim);
  const page = await openConsole(t);
  await openPage(page, "Outbox");
  await waitForText(page, "Gateways", /Last error at .* UTC: (send|look-up): /);
  assert.match(runQuorate("status"), /last error of bank at .*: (send|look-up): /);
  await setDown(false);
  await waitUntil(async () => queryLedger(claim.provider_id).payout_settled_cents === 1234);
});

test("a held gateway is not shown as active, and failed sends are counted", async (t) => {
  const status = await fetchStatus();
  const report = listAnswered(status.partitions)[1] ?? assert.fail("partition 1 has not answered");
  Object.assign(report.outboxes[0] ?? {}, { hold: { since: "2026-01-01T00:00:00Z" }, lost_payment_count: 2, lost_decision_count: 5 });
  report.sends.failed_count = 7;
  const page = await openConsole(t);
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.getByRole("link", { name: "Failed or blocked sends 7" }).waitFor();
  await openPage(page, "Outbox");
  await waitForText(page, "Gateways", "active on 2 of 3held on 1 of 32 lost payments5 lost decisions");
});

test("the overview has the warnings of status", async (t) => {
  const status = await fetchStatus();
  const [first, second] = listAnswered(status.partitions);
  Object.assign(first ?? {}, {
    blocked_job_run_count: 1, indexes: [{ module: "claims", name: "by_day", phase: "ready", oversized_row_count: 1 }], expiries: [{ module: "claims", failed_row_count: 1 }],
  });
  Object.assign(first?.outboxes[0] ?? {}, { paused: true, hold: { since: "2026-01-01T00:00:00Z", causes: ["earlier_cut"] }, lost_payment_count: 1 });
  Object.assign(second?.outboxes[0] ?? {}, { pending_count: 1, callback_pending_count: 3, last_error: "send: refused", last_error_at: new Date().toISOString() });
  const page = await openConsole(t);
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  for (const text of [
    "A job waits", "Index claims/by_day has rows whose keys exceed", "expiry handler of claims has failed", "Lost payments or decisions at bank", "Calls to bank fail",
    "bank is paused", "held until 'quorate effects release' (earlier_cut)",
  ]) {
    await page.getByText(text).waitFor();
  }
  await page.getByRole("link", { name: "Pending effects 4" }).waitFor();
  await openPage(page, "Outbox");
  await waitForText(page, "Gateways", /active on 1 of 3retrying on 1 of 3paused on 1 of 3held on 1 of 3.*held until 'quorate effects release' \(earlier_cut\)/);
});

test("a returned payment is not counted as applied, and a silent partition makes the counts lower bounds", async (t) => {
  const status = await fetchStatus();
  const counts = { applied_count: 4, declined_count: 1, returned_count: 3, returned_after_applied_count: 2 };
  const [first, second] = listAnswered(status.partitions);
  Object.assign(first ?? {}, { outboxes: [{ ...first?.outboxes[0], ...counts }] });
  Object.assign(second ?? {}, { outboxes: [] });
  Object.assign(status.partitions[2] ?? {}, { error: "no answer" });
  const page = await openConsole(t);
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await openPage(page, "Outbox");
  await waitForText(page, "Gateways", /≥ 3 returned.*≥ 2≥ 1Pause/);
});

test("the resolution of a payment that finishes later says that it becomes final", async (t) => {
  const key = await createIntentForReview("later");
  const page = await openConsole(t);
  await page.route("**/effects?*pending=false*", async (route) => {
    /** @type {{intents: object[]}} */
    const { intents } = await (await route.fetch()).json();
    await route.fulfill({ json: { intents: intents.map((intent) => ({ ...intent, is_tracked: true })) } });
  });
  await openPage(page, "Outbox");
  await page.getByRole("button", { name: `Resolve as applied ${key}` }).click();
  await page.getByRole("dialog").filter({ hasText: /becomes final.*A later return/ }).waitFor();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "wait" });

  await openPage(page, "Command");
  await page.getByLabel("Command ID").fill(key);
  await page.getByLabel("Home entity").fill("provider:r01/later");
  await page.getByRole("button", { name: "Find receipt" }).click();
  await page.getByRole("alert").filter({ hasText: "quorate effects payments" }).waitFor();
});

test("a tenant's token gets a note instead of errors", async (t) => {
  const page = await openConsole(t, runQuorate("token", "create", "clinic", "--role", "submit,read,audit", "--tenant", "r01/A"));
  await waitForText(page, "A tenant's token", "limited to the tenant r01/A");
  assert.equal(await page.getByRole("alert").count() + await page.getByRole("navigation").getByRole("link").count(), 0);
});

test("a scrolled page shows that it is outdated", async (t) => {
  const page = await openConsole(t);
  await page.setViewportSize({ width: 1280, height: 300 });
  await waitForText(page, "Nodes", "up");
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await page.route("**/v1/status", (route) => route.abort());
  const alert = page.getByRole("alert").filter({ hasText: "not up to date" });
  await alert.waitFor();
  const top = (await alert.boundingBox())?.y ?? -1;
  assert.ok(await page.evaluate(() => scrollY) > 300 && top >= 0 && top < 300, `the alert is at ${top}`);
  await page.locator("main.outdated").waitFor();
  await page.unroute("**/v1/status");
  await page.locator("main:not(.outdated)").waitFor();
});

test("a zone whose loss the cluster would not survive is named", async (t) => {
  const status = await fetchStatus();
  status.zones = [
    { name: "east", survives_loss: false, failing_groups: ["1", "control"], archive: "stops" },
    { name: "west", survives_loss: true, failing_groups: [], archive: "survives" },
    { name: "north", survives_loss: false, failing_groups: [], archive: "unknown" },
  ];
  Object.assign(status.partitions[0] ?? {}, { non_voter: { node: "n9", current: false } });
  const page = await openConsole(t);
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await waitForText(page, "Zones", "eastthe cluster does not survive1, controlstopswestthe cluster survivesnonesurvivesnorthunknownnoneunknown");
  await waitForText(page, "Partitions", "n9 no vote, behind");
});

test("a command is found by its ID, and a wrong receipt is refused", async (t) => {
  const { receipt } = submitCommand("register_provider", { provider_id: "r02/a&b=c+#d", bank_account: "1" });
  const page = await openConsole(t);
  for (const [text, expectedError] of /** @type {const} */ ([
    ["{", "not JSON"], [{ receipt: {} }, "field command_id is missing"],
    [{ ...receipt, audit_root: "0".repeat(64) }, "receipt in: audit_root."], [{ ...receipt, code_hash: receipt.audit_root }, "receipt in: code_hash."],
  ])) {
    await followReceipt(page, text);
    await page.getByRole("alert").filter({ hasText: expectedError }).waitFor();
    assert.equal(await page.getByText("verified").count(), 0);
  }
  await page.getByLabel("Command ID").fill(receipt.command_id);
  await page.getByLabel("Home entity").fill("provider:r02/a&b=c+#d");
  await page.getByRole("button", { name: "Find receipt" }).click();
  await waitForText(page, "Proof", receipt.audit_root);
  await waitForText(page, EFFECTS, "No effect found.");
  assert.equal(page.url(), `${nodeUrl}/console/#command/2/${receipt.leaf_index}`);
});

test("an operator pauses, resumes and resolves, and markup in an ID stays text", async (t) => {
  const name = '<img/src="icon.svg"><b>bold</b>';
  const claim = prepareClaim(name);
  const page = await openConsole(t);
  submitCommand("submit_claim", prepareClaim("first-intent"));
  await openPage(page, "Outbox");
  await performAction(page, "Pause bank");
  assert.deepEqual(listAnswered((await fetchStatus()).partitions).map((partition) => partition.outboxes[0]?.paused), [true, true, true]);
  const response = submitCommand("submit_claim", claim);
  const key = await occupyPendingKey(1);
  await page.getByRole("link", { name: "bank, partition 1" }).click();
  await waitForText(page, "Oldest pending intents", key);
  await openPage(page, "Outbox");
  await performAction(page, "Resume bank");

  await waitForText(page, "Review queue", `provider:r01/${name}`);
  assert.equal(await page.locator("main img, td b").count(), 0);
  await saveScreenshot(page, "review queue");
  await page.setViewportSize({ width: 1280, height: 800 });
  assert.equal(await page.getByRole("region", { name: "Review queue" }).locator(".scroll").evaluate((element) => element.scrollWidth - element.clientWidth), 0);
  await page.getByRole("link", { name: "command", exact: true }).click();
  await waitForText(page, "Audit leaf: command", response.receipt.command_id);
  await waitForText(page, EFFECTS, `${key}1needs review`);

  // The response to the first attempt is lost. A retry with a new ID would get not_found.
  await page.goBack();
  await page.route("**/v1/partitions/1/effects", async (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.getByRole("button", { name: `Resolve as declined ${key}` }).click();
  await page.getByLabel("Note").fill("not in the statement");
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("alert").filter({ hasText: "no_response" }).waitFor();
  await saveScreenshot(page, "confirmation");
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await waitForText(page, "Review queue", "No intent waits");
  assert.equal(queryLedger(claim.provider_id).payout_failed_cents, 1234);
  await followReceipt(page, response);
  await waitForText(page, EFFECTS, new RegExp(`${key}1declinedneeds review at.*declined at`));
});

test("the note of a resend is shown with the intent", async (t) => {
  const key = await createIntentForReview("resent");
  const page = await openConsole(t);
  await openPage(page, "Outbox");
  await page.getByRole("button", { name: `Send again ${key}` }).click();
  await page.getByLabel("Note").fill("ticket 17");
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await waitForText(page, "Review queue", "Sent again: ticket 17");
  await performAction(page, `Resolve as declined ${key}`);
});

test("the search for payouts covers every partition, or names those that it lacks", async (t) => {
  const claim = prepareClaim("third", 2);
  const thirdReceipt = submitCommand("submit_claim", claim).receipt;
  const response = submitCommand("submit_claim", prepareClaim("searched"));
  await waitUntil(async () => queryLedger(claim.provider_id).payout_settled_cents === 1234);
  const page = await openConsole(t);
  const thirdSearch = "**/v1/partitions/2/decisions/**";
  await page.route(thirdSearch, (route) => route.abort());
  const homeTrace = page.waitForResponse(/partitions\/0\/leaves\/\d+\/effects/);
  await followReceipt(page, response);
  assert.equal((await homeTrace).status(), 200);
  await waitForText(page, EFFECTS, "Partition 2 is not searched.");

  // No claim spans three partitions, so another claim's leaf stands in for the third share.
  await page.route(thirdSearch, (route) => route.fulfill({ json: { is_pending: true, next_leaf_index: 1, tree_size: 1 } }));
  await page.getByRole("button", { name: "Retry" }).click();
  await waitForText(page, EFFECTS, "have not applied the command yet: 2.");
  await page.route(thirdSearch, (route) => route.fulfill({ json: { leaf_index: thirdReceipt.leaf_index } }));
  await page.getByRole("button", { name: "Refresh" }).click();
  await waitForText(page, EFFECTS, /[a-z2-7]{13,}2appliedapplied at/);
});

test("each token gets only what its role allows", async (t) => {
  const key = await createIntentForReview("confidential");
  const page = await openConsole(t, runQuorate("token", "create", "auditor", "--role", "audit"));
  await waitForText(page, "Rate and latency", "role monitor");
  await openPage(page, "Outbox");
  await waitForText(page, "Review queue", "provider:r01/confidential");
  assert.equal(await page.getByRole("main").getByRole("button").count(), 0);

  const monitorToken = runQuorate("token", "create", "dashboard", "--role", "monitor");
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, monitorToken);
  await waitForText(page, "Review queue", "role audit");
  for (const [pageName, sectionName] of Object.entries({ Overview: "Rate", Locks: "Lock holders", Deployments: "claims", Command: "Follow a command", Outbox: "Gateways" })) {
    await openPage(page, pageName);
    await waitForText(page, sectionName, /./);
    assert.doesNotMatch(await page.content(), /confidential|<main.*<button/s);
  }
  runQuorate("token", "revoke", createHash("sha256").update(monitorToken).digest("hex").slice(0, 16));
  await page.getByRole("alert").filter({ hasText: "unauthenticated" }).waitFor();
  await signIn(page, cluster.token);
  await performAction(page, `Resolve as applied ${key}`);
  assert.equal(queryLedger("r01/confidential").payout_settled_cents, 1234);
});

test("a double click confirms nothing, and a failure after Close is reported", async (t) => {
  const key = await createIntentForReview("double-click");
  const page = await openConsole(t);
  await openPage(page, "Outbox");
  const request = new Promise((resolve) => void page.route("**/v1/partitions/1/effects", resolve, { times: 1 }));
  await page.getByRole("button", { name: `Resolve as applied ${key}` }).evaluate((/** @type {HTMLElement} */ button) => {
    button.click();
    /** @type {HTMLElement} */ (document.querySelector("dialog .primary")).click();
  });
  assert.equal(await page.getByRole("button", { name: "Cancel" }).count(), 1);
  await page.getByLabel("Note").fill("é".repeat(129));
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByLabel("Note").fill("é".repeat(128));
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("button", { name: "Close" }).click();
  await (await request).abort();
  await page.getByRole("dialog").getByRole("alert").filter({ hasText: "no_response" }).waitFor();
  assert.equal(queryLedger("r01/double-click").payout_settled_cents, 0);
  await page.getByRole("button", { name: "Retry" }).click();
  await waitUntil(async () => queryLedger("r01/double-click").payout_settled_cents === 1234);
});

test("the second click of a double click on Confirm opens no other dialog", async (t) => {
  const [firstKey, secondKey] = [await createIntentForReview("narrow-first"), await createIntentForReview("narrow-second")];
  const page = await openConsole(t);
  await page.setViewportSize({ width: 880, height: 800 });
  await openPage(page, "Outbox");
  await performAction(page, `Resolve as applied ${firstKey}`);
  await page.getByText(firstKey).waitFor({ state: "detached" });
  await page.getByRole("button", { name: `Resolve as applied ${secondKey}` }).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await page.getByRole("dialog").count(), 0);
  await performAction(page, `Resolve as applied ${secondKey}`);
});

test("a retried pause is in force although another operator has resumed", async (t) => {
  t.after(() => runQuorate("effects", "resume"));
  submitCommand("submit_claim", prepareClaim("retried-pause"));
  const page = await openConsole(t);
  await openPage(page, "Outbox");
  await page.route("**/v1/partitions/2/effects", (route) => route.abort(), { times: 1 });
  await page.getByRole("button", { name: "Pause bank" }).click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("alert").filter({ hasText: "Not confirmed by partitions 2" }).waitFor();
  runQuorate("effects", "resume");
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(listAnswered((await fetchStatus()).partitions).map((partition) => partition.outboxes[0]?.paused), [true, true, true]);
});

test("an empty later page does not call the review queue empty", async (t) => {
  submitCommand("submit_claim", prepareClaim("later-page"));
  const page = await openConsole(t);
  await waitForText(page, "Partitions", "serving");
  await page.goto(`${nodeUrl}/console/#outbox/1/bank/1000000`);
  await waitForText(page, "Review queue", /intent/);
  assert.equal(await page.getByText("No intent waits").count(), 0);
  await page.getByRole("link", { name: "First page" }).click();
  await page.waitForURL(/#outbox\/1\/bank$/);
});

test("a silent node and an invalid address are reported, and a failed request keeps the token", async (t) => {
  const page = await openConsole(t);
  await waitForText(page, "Partitions", "serving");
  await page.route("**/v1/token", (route) => route.abort(), { times: 1 });
  await page.reload();
  await page.getByRole("alert").filter({ hasText: "no_response" }).waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length), 1);
  await page.reload();
  await waitForText(page, "Partitions", "serving");
  await page.goto(`${nodeUrl}/console/#command/%`);
  await page.getByRole("alert").filter({ hasText: "The address is not valid" }).waitFor();
  await page.route("**/v1/status", () => {});
  await page.getByRole("alert").filter({ hasText: "has not answered yet" }).waitFor();
});

test("a paused or failing gateway and a partial sample are marked", async (t) => {
  const status = await fetchStatus();
  const [first, second] = listAnswered(status.partitions).flatMap((partition) => partition.outboxes);
  Object.assign(first ?? {}, { paused: true });
  Object.assign(second ?? {}, { paused: false, pending_count: 1, last_error: "send: refused", last_error_at: new Date().toISOString() });
  const page = await openConsole(t);
  await waitForText(page, "Rate", /Commands [\d.]+\/s/);
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/activity", async (route) => {
    const activity = await (await route.fetch()).json();
    activity.partitions[0].node = "n9";
    await route.fulfill({ json: activity });
  }, { times: 1 });
  await page.getByText("Delivery to bank is paused").waitFor();
  await page.locator(".chart line.partial").first().waitFor({ state: "attached" });
  await openPage(page, "Outbox");
  await waitForText(page, "Gateways", "retrying on 1 of 3");

  await page.clock.setSystemTime(Date.now() + 90_000);
  await page.reload();
  await waitForText(page, "Gateways", "retrying on 1 of 3");
});

test("the leaf of a payout's result names no command", async (t) => {
  const openResultLeaf = async (/** @type {string} */ name) => {
    const claim = prepareClaim(name);
    const response = submitCommand("submit_claim", claim);
    await waitUntil(async () => queryLedger(claim.provider_id).payout_settled_cents === 1234);
    const page = await openConsole(t);
    await followReceipt(page, response);
    await page.getByRole("region", { name: EFFECTS }).getByRole("link", { name: /^leaf/ }).click();
    assert.doesNotMatch((await page.getByRole("region", { name: "Audit leaf: effect result" }).textContent()) ?? "", /Command ID/);
    return page;
  };
  const shared = await openResultLeaf("shared-leaf");
  await waitForText(shared, "Results in this leaf", /leaf \d+applied/);
  await shared.getByRole("region", { name: "Results in this leaf" }).getByRole("link").click();
  await shared.getByRole("region", { name: "Audit leaf: command" }).waitFor();

  runQuorate("feed", "enable"); // Each result then has a leaf of its own.
  t.after(() => runQuorate("feed", "disable"));
  const own = await openResultLeaf("own-leaf");
  await own.getByRole("region", { name: "Effects that this result's callback emitted" }).waitFor();
});

test("an earlier version is activated", async (t) => {
  const page = await openConsole(t);
  await openPage(page, "Deployments");
  await waitForText(page, "claims", /2active.*3 of 31inactive.*0 of 3/);
  await performAction(page, "Activate claims version 1");
  await waitForText(page, "claims", /2inactive.*0 of 3Activate1active.*3 of 3/);
  /** @type {{modules: Module[]}} */
  const { modules } = await fetchDocument("/v1/modules");
  assert.equal(modules[0]?.active_code_hash, modules[0]?.versions[0]?.code_hash);
});

test("a lock is shown while the deciding partition is paused", async (t) => {
  const { partitions } = await fetchStatus();
  const decider = partitions.find(({ leader }) => leader !== "n1" && leader !== partitions[0]?.leader) ?? assert.fail("two partitions share a node");
  const pid = cluster.nodes.find((node) => node.id === decider.leader)?.pid ?? assert.fail("the leader has no process");
  const claim = prepareClaim("locked-member", decider.id);
  const page = await openConsole(t);
  await openPage(page, "Locks");
  await waitForText(page, "Lock holders", "No lock is held");

  const commandId = createUuidV7(Date.now());
  process.kill(pid, "SIGSTOP");
  try {
    assert.equal((await postCommand("submit_claim", claim, commandId)).status, 504);
    await waitForText(page, "Lock holders", `claims.submit_claim${commandId}member0 → ${decider.id}`);
    await page.getByText(`Partitions without an answer: ${decider.id}.`).waitFor();
    assert.doesNotMatch(JSON.stringify(await fetchDocument("/v1/activity")), /locked-member/);
    await saveScreenshot(page, "held lock");
    await openPage(page, "Overview");
    await waitForText(page, "Partitions", "no answer");
    await saveScreenshot(page, "paused partition");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await openPage(page, "Locks");
  await waitForText(page, "Lock holders", "No lock is held");
});

test("a node that is down makes counts and the pause unknown, and an activation waits", async (t) => {
  const { partitions, control } = await fetchStatus();
  const stopped = partitions.find(({ leader }) => leader !== "n1" && leader !== control.leader) ?? assert.fail("two partitions share a node");
  const pid = cluster.nodes.find((node) => node.id === stopped.leader)?.pid ?? assert.fail("the leader has no process");
  runQuorate("effects", "pause");
  submitCommand("submit_claim", prepareClaim("backlog", stopped.id));
  const page = await openConsole(t);
  process.kill(pid, "SIGSTOP");
  try {
    await waitForText(page, "Nodes", `${stopped.leader}down`);
    await page.getByRole("link", { name: "Pending effects unknown" }).waitFor();
    await saveScreenshot(page, "node down");
    assert.match(runQuorate("cluster", "nodes"), new RegExp(`^${stopped.leader} .* down$`, "m"));
    assert.throws(() => runQuorate("status"), { stdout: new RegExp(`1 down \\(${stopped.leader}\\).*\\n${stopped.id} [^\\n]* unknown +unknown +unknown `, "s") });
    assert.throws(() => runQuorate("effects", "list", "--timeout", "1s"), { stderr: new RegExp(`effects of partition ${stopped.id} are unknown`) });
    await openPage(page, "Outbox");
    await waitForText(page, "Gateways", /paused on 2 of 3unknown on 1 of 3/);
    await waitForText(page, "Review queue", "Unknown");
    await saveScreenshot(page, "unknown outbox");

    await openPage(page, "Deployments");
    await page.getByRole("button", { name: "Activate claims version 2" }).click();
    await page.getByRole("button", { name: "Confirm" }).click();
    await page.getByRole("button", { name: "Close" }).click();
    await page.getByText(`is being activated, and waits for partitions ${stopped.id}:`).waitFor();
    await waitForText(page, "claims", /2activating.*unknown of 3/);
    await saveScreenshot(page, "waiting activation");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForText(page, "claims", /2active.*3 of 31inactive/);
});
