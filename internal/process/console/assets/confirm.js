// Asks for confirmation of an operator's action, and performs it.

/** @import {Child} from "./dom.js" */
/** @import {Api} from "./api.js" */
import { createAlert, createButton, createElement, createNote } from "./dom.js";

/** The second click of a double click must not reach Confirm, which may open under the pointer. */
const CONFIRM_DELAY_MS = 1000;
const MAX_NOTE_BYTES = 256;

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {Child[]} description
 * @property {string} [noteLabel] Without it, the dialog asks for no note.
 * @property {boolean} [isIdempotent] A retry then gets a new ID, and so also applies where another operator has since undone the action.
 * @property {(operationId: string, note: string) => Promise<unknown>} perform Otherwise gets the same arguments on a retry.
 */

/** @param {Api} api @param {Action} action */
export function confirmAction(api, action) {
  let operationId = "";
  const note = createElement("input", { autocomplete: "off" });
  note.oninput = () => {
    const byteCount = new TextEncoder().encode(note.value).length;
    note.setCustomValidity(byteCount > MAX_NOTE_BYTES ? `The note has ${byteCount} bytes, expected at most ${MAX_NOTE_BYTES}.` : "");
  };
  const outcome = createElement("div");
  const submit = createElement("button", { className: "primary" }, "Confirm");
  const cancel = createButton("Cancel", "", () => dialog.close());
  const onsubmit = async (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    if (!operationId || action.isIdempotent) {
      operationId = api.createOperationId();
    }
    note.disabled = submit.disabled = true;
    cancel.textContent = cancel.ariaLabel = "Close"; // The request cannot be cancelled any more.
    try {
      await action.perform(operationId, note.value);
      dialog.close();
      dialog.remove(); // The close event follows only with the next frame.
    } catch (error) {
      outcome.replaceChildren(createAlert(error), createNote(
        action.isIdempotent ? "A retry repeats the action on every partition." : "A retry keeps the operation's ID, so it takes effect at most once."));
      submit.textContent = "Retry";
      showDialog(); // The operator may have closed it meanwhile.
    }
  };
  const dialog = createElement("dialog", { ariaLabel: action.title, onclose: () => dialog.open || dialog.remove() },
    createElement("form", { onsubmit }, createElement("h2", {}, action.title), ...action.description,
      action.noteLabel && createElement("label", {}, action.noteLabel, note),
      outcome, createElement("div", { className: "buttons" }, cancel, submit)));
  const showDialog = () => {
    submit.disabled = true;
    setTimeout(() => (submit.disabled = false), CONFIRM_DELAY_MS);
    if (!dialog.open) {
      document.body.append(dialog);
      dialog.showModal();
      cancel.focus();
    }
  };
  showDialog();
}

/** @type {Element | null} */
let firstClickedButton = null;

// The first click of a double click may close a dialog or move a row. The second must not reach the button that is then under the pointer.
document.addEventListener("click", (event) => {
  const button = event.target instanceof Element ? event.target.closest("button") : null;
  if (event.detail <= 1) {
    firstClickedButton = button;
  } else if (button && button !== firstClickedButton) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });
