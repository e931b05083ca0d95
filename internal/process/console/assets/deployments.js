// The page of modules and their versions.

/** @import {Api} from "./api.js" */
/** @import {Activation, Module} from "./documents.js" */
/** @import {Page} from "./main.js" */
import { buildPath } from "./api.js";
import { confirmAction } from "./confirm.js";
import { createAlert, createBadge, createButton, createCode, createElement, createNote, createSection, createTable, formatTime } from "./dom.js";
import { countUnanswered, createMissingWarning, formatSum, listAnswered } from "./partial.js";
import { updateChildren } from "./patch.js";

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

/** @param {Activation[]} activations */
export function createActivationAlerts(activations) {
  return activations.map(({ module, code_hash, waiting_partitions, reason }) => createElement("p", { className: "alert" },
    `Version ${code_hash.slice(0, 16)} of ${module} is being activated`,
    waiting_partitions.length > 0 ? `, and waits for partitions ${waiting_partitions.join(", ")}: ${reason}.` : "."));
}

/** @type {Page} */
export function openDeployments(container, api) {
  return async ({ status: { partitions, activations } }) => {
    const isActivating = (/** @type {string} */ codeHash) => activations?.some((activation) => activation.code_hash === codeHash);
    /** @param {string} name @param {string} codeHash */
    const formatActiveCount = (name, codeHash) =>
      formatSum(listAnswered(partitions).filter((partition) => partition.active_code_hashes[name] === codeHash).length, countUnanswered(partitions) > 0);
    const sections = (await fetchModules(api)).map((module) => createSection(module.name, createTable(
      ["Version", "State", "Code hash", "Deployed", "Handlers", "#Active on partitions", ""],
      module.versions.map(({ code_hash, deployed_at, commands, queries }, index) => [
        String(index + 1), isActivating(code_hash) ? createBadge("warning", "activating") : createVersionBadge(module, code_hash),
        createElement("code", { title: code_hash }, code_hash.slice(0, 16)), formatTime(deployed_at),
        createElement("div", { className: "wrap" }, commands.join(", "), queries.length > 0 && createNote(`Queries: ${queries.join(", ")}`)),
        `${formatActiveCount(module.name, code_hash)} of ${partitions.length}`,
        code_hash !== module.active_code_hash && !isActivating(code_hash) && api.hasRole("deploy", module.name) && createButton("Activate", `${module.name} version ${index + 1}`, () => confirmAction(api, {
          title: `Activate version ${index + 1} of ${module.name}`,
          description: [createElement("p", {}, "Every partition will run new commands with ", createCode(code_hash), ".")],
          perform: (operationId) => api.postOperation(buildPath`/v1/modules/${module.name}/versions/${code_hash}/activate`, operationId),
        })),
      ]).reverse())));
    updateChildren(container, createMissingWarning(partitions),
      ...(activations ? createActivationAlerts(activations) : [createAlert("Waiting activations are unknown: the control group's leader did not list them.")]),
      ...sections, sections.length === 0 && createSection("Modules", createNote("No module is deployed.")));
  };
}
