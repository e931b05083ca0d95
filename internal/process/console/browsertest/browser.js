// Opens the console in headless Chromium.

/** @import {TestContext} from "node:test" */
/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after } from "node:test";
import { chromium } from "playwright-core";
import { cluster, nodeUrl, WAIT_TIMEOUT_MS } from "./cluster.js";

const browser = await chromium.launch({
  executablePath: process.env.QUORATE_TEST_CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
after(() => browser.close());

/**
 * The test fails on an uncaught exception, a violation of the content security policy, or a request to another origin.
 * @param {TestContext} t @param {string} token Empty stays on the sign-in form.
 */
export async function openConsole(t, token = cluster.token) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(WAIT_TIMEOUT_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().startsWith("Failed to load resource") || faults.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin === nodeUrl || faults.push(request.url()));
  t.after(async () => {
    await saveScreenshot(page, t.name);
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(`${nodeUrl}/console`);
  if (token) {
    await signIn(page, token);
  }
  return page;
}

/** @param {Page} page @param {string} token */
export async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** Does nothing unless QUORATE_TEST_SCREENSHOTS names a directory. @param {Page} page @param {string} name */
export async function saveScreenshot(page, name) {
  if (process.env.QUORATE_TEST_SCREENSHOTS) {
    await page.screenshot({ path: `${process.env.QUORATE_TEST_SCREENSHOTS}/${name.replaceAll(/\W+/g, "-")}.png`, fullPage: true });
  }
}

/** @param {Page} page @param {string} name */
export function openPage(page, name) {
  return page.getByRole("navigation").getByRole("link", { name }).click();
}

/** Waits until the section with the given title has expectedText. @param {Page} page @param {string} name @param {string | RegExp} expectedText */
export function waitForText(page, name, expectedText) {
  return page.getByRole("region", { name, exact: true }).filter({ hasText: expectedText }).waitFor();
}

/** @param {Page} page @param {string} buttonName */
export async function performAction(page, buttonName) {
  await page.getByRole("button", { name: buttonName }).click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
}

/** @param {Page} page @param {object | string} receipt */
export async function followReceipt(page, receipt) {
  const previous = await page.locator("main > .page").elementHandle();
  const isOpen = await page.evaluate(() => location.hash === "#command");
  await openPage(page, "Command");
  if (!isOpen) {
    await previous?.waitForElementState("hidden"); // The click can return before hashchange has replaced the form.
  }
  await page.getByLabel("Receipt, or the whole response").fill(typeof receipt === "string" ? receipt : JSON.stringify(receipt));
  await page.getByRole("button", { name: "Follow receipt" }).click();
}
