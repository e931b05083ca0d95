// The page of each partition's load, size and busiest entities.

/** @import {EntityLoad, PartitionLoad, PartitionSummary} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { createBadge, createButton, createCode, createGroup, createNote, createRoleNote, createSection, createTable, formatNumber } from "./dom.js";
import { updateChildren } from "./patch.js";

/** @type {[string, (load: PartitionLoad) => number][]} */
const NUMERIC_COLUMNS = [
  ["Commands/s", (load) => load.command_rate],
  ["Decided/s", (load) => load.decided_rate],
  ["Effect results/s", (load) => load.effect_result_rate],
  ["Queries/s", (load) => load.query_rate],
  ["Busy, %", (load) => 100 * load.busy_share],
  ["Size, MiB", (load) => load.stored_bytes / 2 ** 20],
];

/** @type {Page} */
export function openLoad(container, api) {
  /** @type {PartitionSummary[]} */
  let partitions = [];
  let sortedHeading = "Partition";
  /** @param {string} heading */
  const createSortButton = (heading) => {
    const button = createButton(heading, "order", () => {
      sortedHeading = heading;
      render();
    });
    button.ariaPressed = String(heading === sortedHeading);
    return button;
  };
  const render = () => {
    const getValue = NUMERIC_COLUMNS.find(([heading]) => heading === sortedHeading)?.[1] ?? (() => 0);
    const getSortKey = (/** @type {PartitionSummary} */ { load }) => (load ? getValue(load) : 0);
    const table = createTable(["Partition", "State", "Leader", ...NUMERIC_COLUMNS.map(([heading]) => `#${heading}`), "Busiest entities"],
      partitions.toSorted((a, b) => getSortKey(b) - getSortKey(a)).map(({ id, state, error, leader, load }) => [
        String(id), createGroup(createBadge(state === "serving" ? "good" : "error", state.replace("_", " "), error), load?.is_hot && createBadge("warning", "hot")),
        leader ?? "–", ...NUMERIC_COLUMNS.map(([, getCell]) => (load ? getCell(load) : "unknown")),
        createGroup(...(load?.busiest_entities ?? []).map(createEntity)),
      ]));
    for (const cell of table.querySelectorAll("th:first-child, th.number")) {
      cell.replaceChildren(createSortButton(cell.textContent ?? ""));
    }
    updateChildren(container, createSection("Load", table,
      createNote("Rates are those of the last 5 s. A partition executes serially, and is hot from 50% on. Only the role admin sees the IDs of entities.")));
  };
  return async () => {
    if (!api.hasRole("monitor")) {
      updateChildren(container, createSection("Load", createRoleNote("monitor", "The loads")));
      return;
    }
    ({ partitions } = await api.fetchDocument("/v1/partitions"));
    render();
  };
}

/** @param {EntityLoad} entity */
function createEntity({ type, id, share }) {
  return createGroup(createCode(id === undefined ? type : `${type} ${id}`), `${formatNumber(Math.round(100 * share))}%`);
}
