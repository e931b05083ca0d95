// The page of modules and their versions.

/** @import {Api} from "./api.js" */
/** @import {Module} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { buildPath } from "./api.js";
import { confirmAction } from "./confirm.js";
import { createBadge, createButton, createCode, createElement, createNote, createSection, createTable, formatTime, updateChildren } from "./dom.js";
import { createMissingWarning } from "./overview.js";

/** @param {Api} api */
export async function fetchModules(api) {
  /** @type {{modules: Module[]}} */
  const list = await api.fetchDocument("/v1/modules");
  return list.modules;
}

/** @param {Module} module @param {string} codeHash */
export function createVersionBadge(module, codeHash) {
  return codeHash === module.active_code_hash ? createBadge("good", "active") : createBadge("neutral", "inactive");
}

/** @type {Page} */
export function openDeployments(container, api) {
  return async ({ status: { partitions } }) => {
    const sections = (await fetchModules(api)).map((module) => createSection(module.name, createTable(
      ["Version", "State", "Code hash", "Deployed", "Handlers", "#Active on partitions", ""],
      module.versions.map(({ code_hash, deployed_at, commands, queries }, index) => [
        String(index + 1), createVersionBadge(module, code_hash), createElement("code", { title: code_hash }, code_hash.slice(0, 16)), formatTime(deployed_at),
        createElement("div", { className: "wrap" }, commands.join(", "), queries.length > 0 && createNote(`Queries: ${queries.join(", ")}`)),
        `${partitions.filter((partition) => partition.active_code_hashes[module.name] === code_hash).length} of ${partitions.length}`,
        code_hash !== module.active_code_hash && api.hasRole("deploy", module.name) && createButton("Activate", `${module.name} version ${index + 1}`, () => confirmAction(api, {
          title: `Activate version ${index + 1} of ${module.name}`,
          description: [createElement("p", {}, "Every partition will run new commands with ", createCode(code_hash), ".")],
          perform: (operationId) => api.postOperation(buildPath`/v1/modules/${module.name}/versions/${code_hash}/activate`, operationId),
        })),
      ]).reverse())));
    updateChildren(container, createMissingWarning(partitions), ...sections, sections.length === 0 && createSection("Modules", createNote("No module is deployed.")));
  };
}
