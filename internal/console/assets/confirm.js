// Asks for confirmation of an operator's action, and performs it.

/** @import {Child} from "./dom.js" */
/** @import {Api} from "./api.js" */
import { createAlert, createButton, createElement, createNote } from "./dom.js";

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {Child[]} description
 * @property {boolean} [hasNote]
 * @property {(operationId: string, note: string) => Promise<unknown>} perform Gets the same arguments on a retry.
 */

/** @param {Api} api @param {Action} action */
export function confirmAction(api, action) {
  let operationId = "";
  const note = createElement("input", { maxLength: 200, autocomplete: "off" });
  const outcome = createElement("div");
  const submit = createElement("button", { className: "primary" }, "Confirm");
  const cancel = createButton("Cancel", "", () => dialog.close());
  const onsubmit = async (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    operationId ||= api.createOperationId();
    note.disabled = submit.disabled = true;
    cancel.textContent = cancel.ariaLabel = "Close"; // The request cannot be cancelled any more.
    try {
      await action.perform(operationId, note.value);
      dialog.close();
    } catch (error) {
      outcome.replaceChildren(createAlert(error), createNote("A retry keeps the operation's ID, so it takes effect at most once."));
      submit.textContent = "Retry";
      submit.disabled = false;
    }
  };
  const dialog = createElement("dialog", { ariaLabel: action.title, onclose: () => dialog.remove() },
    createElement("form", { onsubmit }, createElement("h2", {}, action.title), ...action.description,
      action.hasNote && createElement("label", {}, "Note, which the callback receives as its detail", note),
      outcome, createElement("div", { className: "buttons" }, cancel, submit)));
  document.body.append(dialog);
  dialog.showModal();
  cancel.focus();
}
