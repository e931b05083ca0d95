// Compares a pasted result or rejection with what its leaf proves.

/** @import {Api} from "./api.js" */
/** @import {Confirmation, Proof} from "./documents.js" */
import { buildPath } from "./api.js";
import { createBadge, createCode, createGroup } from "./dom.js";

/** @typedef {{response: string, request: string}} PastedText The response is valid JSON. The request may be empty. */

/**
 * Returns the description of the outcome, and throws if the leaf contradicts the pasted text.
 * @param {Api} api @param {Proof} proof @param {PastedText} [pasted]
 */
export async function describeOutcome(api, proof, pasted) {
  const { result, rejection } = pasted ? JSON.parse(pasted.response) : { result: undefined, rejection: undefined };
  if (!pasted || (result === undefined && rejection === undefined)) {
    return createGroup(createBadge("neutral", "unknown"), "A rejected command has a receipt too. Paste the whole response to check its outcome.");
  }
  // The text is sent as it is: JSON.parse rounds large integers, and hides a repeated key.
  const body = `{"response": ${pasted.response}${pasted.request && `, "request": ${pasted.request}`}}`;
  /** @type {Confirmation} */
  const confirmation = await api.postDocument(buildPath`/v1/partitions/${proof.partition}/proofs/${proof.leaf_index}/confirm`, body);
  if (confirmation.needs_request) {
    return createGroup(createBadge("warning", "unknown"), "Several handlers have a result of this form. Paste the request too, which identifies the handler.");
  }
  if (!confirmation.confirmed) {
    throw new Error(`The proof does not match the pasted text: ${confirmation.detail}.`);
  }
  return rejection
    ? createGroup(createBadge("error", "rejected"), createCode(rejection.code), "The leaf binds this rejection. The command changed nothing.")
    : createGroup(createBadge("good", "verified"), `The leaf binds the pasted ${pasted.request ? "request and " : ""}result.`);
}
