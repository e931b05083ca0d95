// Shows what became of the intents that a command committed.

/** @import {Api} from "./api.js" */
/** @import {DecidedLeaf, EffectTrace, Status} from "./documents.js" */
/** @import {Leaf} from "./leaf.js" */
import { buildPath } from "./api.js";
import { createAlert, createButton, createCode, createElement, createGroup, createLink, createNote, createRoleNote, createSection, createTable, formatNumber, formatTime } from "./dom.js";
import { createEffectBadge } from "./outbox.js";
import { computeSum } from "./series.js";

/** @typedef {{partition: number, leaf_index: number}} LeafLocation */
/** @typedef {LeafLocation & EffectTrace & {keys: Map<string, string | Error>}} Search The trace of one leaf so far, with the whole key of each prefix. */
/** @typedef {{partition: number} & DecidedLeaf} ShareSearch The search so far for the leaf with one partition's share of the command. */

/** Keeps a large cluster's requests below a node's limits. */
const MAX_CONCURRENT_SEARCHES = 8;

/** @param {LeafLocation} location @returns {Search} */
function createSearch({ partition, leaf_index }) {
  return { partition, leaf_index, intents: [], results: [], next_leaf_index: 0, tree_size: 0, keys: new Map() };
}

/** @param {Api} api @param {LeafLocation} location @param {Leaf} leaf @param {string} title */
export function createEffectSection(api, location, leaf, title) {
  if (!api.hasRole("audit")) {
    return createSection(title, createRoleNote("audit", "Effects"));
  }
  const searches = (leaf.decision ? [location, leaf.decision] : [location]).map(createSearch);
  /** The unfinished ones. No leaf names a command's route, so they begin with every partition. @type {Set<ShareSearch>} */
  const shareSearches = new Set();
  let needsPartitions = ["command", "decision", "participant"].includes(leaf.kind);
  /** @type {Error[]} */
  let failures = [];
  const content = createElement("div", {}, createNote("Loading…"));
  const countResults = () => computeSum(searches, (search) => search.results.length);
  const countUnsearched = () => computeSum([...searches, ...shareSearches], (search) => search.tree_size - search.next_leaf_index);
  let isSearching = false;

  /** @param {ShareSearch} search */
  const searchShare = async (search) => {
    const decider = leaf.decision ?? location;
    Object.assign(search, await api.fetchDocument(
      buildPath`/v1/partitions/${search.partition}/decisions/${decider.partition}/${decider.leaf_index}?command_id=${leaf.command_id}&first_leaf_index=${search.next_leaf_index}`));
    const { partition, leaf_index } = search;
    if (leaf_index !== undefined && !searches.some((known) => known.partition === partition && known.leaf_index === leaf_index)) {
      searches.push(createSearch({ partition, leaf_index }));
    }
    if (leaf_index !== undefined || (!search.is_pending && search.next_leaf_index === search.tree_size)) {
      shareSearches.delete(search);
    }
  };
  const searchOnePage = async () => {
    if (needsPartitions) {
      /** @type {Status} */
      const status = await api.fetchDocument("/v1/status");
      status.partitions.forEach(({ id }) => shareSearches.add({ partition: id, is_pending: false, next_leaf_index: 0, tree_size: 0 }));
      needsPartitions = false;
    }
    failures = await advanceSearches([...shareSearches], searchShare);
    failures.push(...await advanceSearches(searches, (search) => searchNextPage(api, search)));
  };
  /** @param {boolean} untilNextResult False searches one page. */
  const runSearch = async (untilNextResult) => {
    const initialResultCount = countResults();
    isSearching = true;
    while (isSearching) {
      await searchOnePage().catch((error) => (failures = [error]));
      isSearching &&= untilNextResult && content.isConnected && failures.length === 0 && countUnsearched() > 0 && countResults() === initialResultCount;
      showProgress();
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
    const pendingPartitions = [...shareSearches].filter((search) => search.is_pending).map((search) => search.partition);
    const isComplete = unsearchedCount + shareSearches.size + failures.length === 0;
    content.replaceChildren(
      createTable(["Idempotency key", "Partition", "State", "Recorded results"], searches.flatMap(listEffectRows), isComplete ? "No effect found." : "No effect found so far."),
      ...failures.map(createAlert),
      createNote(createGroup(
        isSearching ? createButton("Stop", "", () => (isSearching = false)) : createSearchButton(failures.length > 0 ? "Retry" : unsearchedCount > 0 ? "Search further" : "Refresh"),
        pendingPartitions.length > 0 && `Partitions that have not applied the command yet: ${pendingPartitions.join(", ")}.`,
        unsearchedCount > 0 && `Not searched yet: ${formatNumber(unsearchedCount)} newer leaves.`)));
  };
  void runSearch(false);
  return createSection(title, content);
}

/**
 * Returns an error for each search that has failed.
 * @template {{partition: number}} T @param {T[]} searches @param {(search: T) => Promise<void>} advanceSearch
 */
async function advanceSearches(searches, advanceSearch) {
  /** @type {Error[]} */
  const failures = [];
  const queue = searches.values();
  await Promise.all(Array.from({ length: MAX_CONCURRENT_SEARCHES }, async () => {
    for (const search of queue) {
      await advanceSearch(search).catch((error) => failures.push(new Error(`Partition ${search.partition} is not searched. ${error.message}`)));
    }
  }));
  return failures;
}

/** @param {Api} api @param {Search} search */
async function searchNextPage(api, search) {
  /** @type {EffectTrace} */
  const page = await api.fetchDocument(buildPath`/v1/partitions/${search.partition}/leaves/${search.leaf_index}/effects?first_leaf_index=${search.next_leaf_index}`);
  Object.assign(search, page, { results: [...search.results, ...page.results] });
  // Only the entry of an intent's first result is sure to have its key.
  for (const [prefix, result] of new Map(search.results.toReversed().map((result) => [result.key_prefix, result]))) {
    if (typeof search.keys.get(prefix) !== "string") {
      const path = buildPath`/v1/partitions/${search.partition}/leaves/${result.leaf_index}/effect-key?key_prefix=${prefix}`;
      search.keys.set(prefix, await api.fetchDocument(path).then(({ key }) => key, (error) => error));
    }
  }
}

/** Returns one row for each intent, which may have several results. @param {Search} search */
function listEffectRows({ partition, intents, results, next_leaf_index, tree_size, keys }) {
  const completedPrefixes = results.map((result) => result.key_prefix).filter((prefix) => !intents.some((intent) => intent.key.startsWith(prefix)));
  return [...intents.map((intent) => intent.key), ...new Set(completedPrefixes)].map((key) => {
    const intent = intents.find((intent) => intent.key === key);
    // A deferred or repeated callback records its outcome again, without another call to the gateway.
    const history = results.filter((result) => key.startsWith(result.key_prefix)).filter((result, index, all) => result.outcome !== all[index - 1]?.outcome);
    const outcomes = history.map((result) => result.outcome).filter((outcome) => outcome !== "needs_review");
    // A payment that finishes later has several outcomes.
    const mayHaveChanged = next_leaf_index < tree_size && outcomes[0] === "accepted" && outcomes.every((outcome) => ["accepted", "applied"].includes(outcome));
    const finalOutcome = outcomes.at(-1)?.concat(mayHaveChanged ? "_so_far" : "") ?? (next_leaf_index < tree_size ? "resolved_in_a_newer_leaf" : "unknown");
    const wholeKey = intent ? key : keys.get(key);
    return [
      typeof wholeKey === "string" ? createCode(wholeKey) : createElement("div", { className: "wrap" }, createCode(`${key}…`), createNote(`The whole key is unknown. ${wholeKey?.message}`)),
      intent ? createLink(String(partition), buildPath`#outbox/${partition}/${intent.gateway}`) : String(partition),
      createEffectBadge(intent?.state ?? finalOutcome),
      createElement("div", {}, ...history.map((result) => createElement("div", {},
        `${result.outcome.replace("_", " ")} at ${formatTime(result.time)}, `, createLink(`leaf ${result.leaf_index}`, buildPath`#command/${partition}/${result.leaf_index}`)))),
    ];
  });
}
