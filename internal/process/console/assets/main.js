// Signs in, polls the cluster, and shows the page that the address's fragment names.

/** @import {Activity, Status} from "./documents.js" */
/** @import {Sample, Snapshot} from "./series.js" */
import { Api, ApiError } from "./api.js";
import { openCommand } from "./command.js";
import { openDeployments } from "./deployments.js";
import { createAlert, createBadge, createButton, createElement, createGroup, createLink, createNote, createSection } from "./dom.js";
import { openLoad } from "./load.js";
import { openLocks } from "./locks.js";
import { openOutbox } from "./outbox.js";
import { openOverview } from "./overview.js";
import { updateChildren } from "./patch.js";
import { computeSample, HISTORY_MS } from "./series.js";
import { createSignInForm } from "./sign_in.js";

/**
 * @typedef {(snapshot: Snapshot, samples: Sample[]) => void | Promise<void>} RenderPage Runs after each poll.
 * @typedef {(container: HTMLElement, api: Api, pageArguments: string[]) => RenderPage} Page
 */

const POLL_INTERVAL_MS = 2000;
const OUTDATED_TIMEOUT_MS = 3000;
const TOKEN_STORAGE_KEY = "quorate.token";
const PAGES = new Map([
  ["Overview", openOverview], ["Load", openLoad], ["Locks", openLocks], ["Outbox", openOutbox], ["Deployments", openDeployments], ["Command", openCommand],
]);

/** @param {string} secret */
async function signIn(secret) {
  const api = new Api(secret);
  await api.loadToken();
  sessionStorage.setItem(TOKEN_STORAGE_KEY, secret);
  void runConsole(api);
}

/** Reloading drops everything that the token has fetched. */
function signOut() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  location.reload();
}

/** @param {Api} api @returns {Promise<Snapshot>} */
async function fetchSnapshot(api) {
  const timeMs = performance.now();
  /** @type {[Status, Activity | undefined]} */
  const [status, activity] = await Promise.all([api.fetchDocument("/v1/status"), api.hasRole("monitor") ? api.fetchDocument("/v1/activity") : undefined]);
  return { timeMs, status, activity };
}

/** @param {Api} api */
async function runConsole(api) {
  const links = [...PAGES.keys()].map((name) => createLink(name, `#${name.toLowerCase()}`));
  const identity = createElement("span", { className: "note" });
  const banner = createElement("div", { className: "banner" });
  let container = createElement("div");
  document.body.replaceChildren(
    createElement("header", {},
      createElement("h1", {}, createElement("img", { src: "icon.svg", alt: "" }), "Quorate"),
      createElement("nav", {}, ...links),
      createGroup(identity, ...api.token.roles.map((role) => createBadge("neutral", role)), createButton("Sign out", "", signOut))),
    createElement("main", {}, banner, container));
  if (api.token.tenant) {
    links.forEach((link) => link.remove());
    identity.textContent = `Token ${api.token.name}`;
    container.append(createSection("A tenant's token", createNote(
      `This token is limited to the tenant ${api.token.tenant}. It may not read the cluster's status, locks, receipts or effects, so the console shows none. ` +
      "It can submit, query, and read that tenant's feed and proofs through the HTTP API.")));
    return;
  }

  /** @type {Snapshot | undefined} */
  let snapshot;
  /** @type {Sample[]} */
  let samples = [];
  /** @type {RenderPage} */
  let renderPage = () => {};
  const showError = (/** @type {unknown} */ error) => {
    if (error instanceof ApiError && error.code === "unauthenticated") {
      location.reload(); // Signing in again fails, and shows the reason.
    }
    container.parentElement?.classList.add("outdated");
    updateChildren(banner, createAlert(`This page is not up to date. ${error instanceof Error ? error.message : error}`));
  };
  const openPage = async () => {
    const [hash, ...pageArguments] = location.hash.split("/");
    const selected = links.find((link) => link.hash === hash) ?? links[0];
    links.forEach((link) => (link.ariaCurrent = link === selected ? "page" : null));
    // A new container keeps a late response for the previous page out of this one.
    const previous = container;
    previous.replaceWith((container = createElement("div", { className: "page" })));
    document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
    renderPage = () => updateChildren(container, createAlert("The address is not valid.")); // Remains if the arguments cannot be decoded.
    renderPage = (PAGES.get(selected?.text ?? "") ?? openOverview)(container, api, pageArguments.map(decodeURIComponent));
    if (snapshot) {
      await renderPage(snapshot, samples);
    }
  };
  window.onhashchange = () => openPage().catch(showError);
  await openPage().catch(showError);

  for (;;) {
    const outdatedTimer = setTimeout(() => showError(`${location.host} has not answered yet.`), OUTDATED_TIMEOUT_MS);
    try {
      const current = await fetchSnapshot(api);
      samples = snapshot ? [...samples, computeSample(snapshot, current)].filter((sample) => sample.timeMs >= current.timeMs - HISTORY_MS) : [];
      snapshot = current;
      identity.textContent = `Node ${current.status.node} · token ${api.token.name}`;
      await renderPage(current, samples);
      container.parentElement?.classList.remove("outdated");
      updateChildren(banner);
    } catch (error) {
      showError(error);
    }
    clearTimeout(outdatedTimer);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

const storedSecret = sessionStorage.getItem(TOKEN_STORAGE_KEY);
if (storedSecret) {
  signIn(storedSecret).catch((error) => {
    if (error instanceof ApiError && error.code === "unauthenticated") {
      sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    }
    document.body.replaceChildren(createSignInForm(signIn, error));
  });
} else {
  document.body.replaceChildren(createSignInForm(signIn));
}
