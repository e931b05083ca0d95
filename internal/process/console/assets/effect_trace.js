// Shows what became of the intents that a command committed.

/** @import {Api} from "./api.js" */
/** @import {EffectTrace} from "./documents.js" */
import { buildPath } from "./api.js";
import { createAlert, createButton, createCode, createElement, createGroup, createLink, createNote, createRoleNote, createSection, createTable, formatNumber, formatTime } from "./dom.js";
import { createEffectBadge } from "./outbox.js";
import { computeSum } from "./series.js";

/** @typedef {{partition: number, leaf_index: number} & EffectTrace} Search The trace of one leaf so far. */

/** @param {Api} api @param {{partition: number, leaf_index: number}[]} leaves @param {string} title */
export function createEffectSection(api, leaves, title) {
  if (!api.hasRole("audit")) {
    return createSection(title, createRoleNote("audit", "Effects"));
  }
  /** @type {Search[]} */
  const searches = leaves.map(({ partition, leaf_index }) => ({ partition, leaf_index, intents: [], results: [], next_leaf_index: 0, tree_size: 0 }));
  const content = createElement("div", {}, createNote("Loading…"));
  const countResults = () => computeSum(searches, (search) => search.results.length);
  const countUnsearched = () => computeSum(searches, (search) => search.tree_size - search.next_leaf_index);
  let isSearching = false;

  /** @param {boolean} untilNextResult False searches one page. */
  const runSearch = async (untilNextResult) => {
    const initialResultCount = countResults();
    isSearching = true;
    try {
      while (isSearching) {
        for (const search of searches) {
          await searchNextPage(api, search);
        }
        isSearching &&= untilNextResult && content.isConnected && countUnsearched() > 0 && countResults() === initialResultCount;
        showProgress();
      }
    } catch (error) {
      isSearching = false;
      content.replaceChildren(createAlert(error), createSearchButton("Retry"));
    }
  };
  const createSearchButton = (/** @type {string} */ text) => {
    const button = createButton(text, "", () => {
      button.disabled = true;
      void runSearch(true);
    });
    return button;
  };
  const showProgress = () => {
    const unsearchedCount = countUnsearched();
    const scope = `Covers the intents of ${searches.length > 1 ? "partitions" : "partition"} ${searches.map((search) => search.partition).join(" and ")}.`;
    content.replaceChildren(
      createTable(["Idempotency key", "Partition", "State", "Recorded results"], searches.flatMap(listEffectRows), unsearchedCount > 0 ? "No effect found so far." : "No effect found."),
      createNote(createGroup(
        isSearching ? createButton("Stop", "", () => (isSearching = false)) : createSearchButton(unsearchedCount > 0 ? "Search further" : "Refresh"),
        scope, unsearchedCount > 0 && `Not searched yet: ${formatNumber(unsearchedCount)} newer leaves.`)));
  };
  void runSearch(false);
  return createSection(title, content);
}

/** @param {Api} api @param {Search} search */
async function searchNextPage(api, search) {
  /** @type {EffectTrace} */
  const page = await api.fetchDocument(buildPath`/v1/partitions/${search.partition}/leaves/${search.leaf_index}/effects?first_leaf_index=${search.next_leaf_index}`);
  Object.assign(search, page, { results: [...search.results, ...page.results] });
}

/** Returns one row for each intent, which may have several results. @param {Search} search */
function listEffectRows({ partition, intents, results, next_leaf_index, tree_size }) {
  const completedPrefixes = results.map((result) => result.key_prefix).filter((prefix) => !intents.some((intent) => intent.key.startsWith(prefix)));
  return [...intents.map((intent) => intent.key), ...new Set(completedPrefixes)].map((key) => {
    const intent = intents.find((intent) => intent.key === key);
    // A deferred or repeated callback records its outcome again, without another call to the gateway.
    const history = results.filter((result) => key.startsWith(result.key_prefix)).filter((result, index, all) => result.outcome !== all[index - 1]?.outcome);
    const finalOutcome = history.find((result) => result.outcome !== "needs_review")?.outcome ?? (next_leaf_index < tree_size ? "resolved_in_a_newer_leaf" : "unknown");
    return [
      createCode(intent ? key : `${key}…`),
      intent ? createLink(String(partition), buildPath`#outbox/${partition}/${intent.gateway}`) : String(partition),
      createEffectBadge(intent?.state ?? finalOutcome),
      createElement("div", {}, ...history.map((result) => createElement("div", {},
        `${result.outcome.replace("_", " ")} at ${formatTime(result.time)}, `, createLink(`leaf ${result.leaf_index}`, buildPath`#command/${partition}/${result.leaf_index}`)))),
    ];
  });
}
