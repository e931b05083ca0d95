// The form that asks for a token.

import { createAlert, createCode, createElement, createNote } from "./dom.js";

const MAX_CLUSTER_FILE_BYTES = 1 << 20;

/** @param {(secret: string) => Promise<void>} signIn @param {unknown} [initialError] */
export function createSignInForm(signIn, initialError) {
  const outcome = createElement("div", {}, initialError !== undefined && createAlert(initialError));
  const submitSecret = async (/** @type {() => Promise<unknown>} */ readSecret) => {
    try {
      const secret = await readSecret();
      if (typeof secret !== "string" || !/^[!-~]+$/.test(secret)) {
        throw new Error("The token is missing, or has a character that is not printable ASCII.");
      }
      await signIn(secret);
    } catch (error) {
      outcome.replaceChildren(createAlert(error));
    }
  };
  const tokenInput = createElement("input", { type: "password", required: true, autofocus: true, autocomplete: "off" });
  const fileInput = createElement("input", { type: "file", accept: ".json", onchange: () => submitSecret(() => readToken(fileInput.files?.[0])) });
  const onsubmit = (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    void submitSecret(async () => tokenInput.value.trim());
  };
  return createElement("section", { className: "sign-in" }, createElement("form", { onsubmit },
    createElement("h1", {}, createElement("img", { src: "icon.svg", alt: "" }), "Quorate"),
    createElement("label", {}, "Token", tokenInput),
    createElement("button", { className: "primary" }, "Sign in"),
    outcome,
    createElement("label", {}, "Or take it from a cluster file", fileInput),
    createNote(createCode("quorate dev"), " writes ", createCode("cluster.json"), " to its data directory. The token stays in this tab.")));
}

/** @param {File | undefined} clusterFile */
async function readToken(clusterFile) {
  try {
    return JSON.parse((await clusterFile?.slice(0, MAX_CLUSTER_FILE_BYTES).text()) ?? "").token;
  } catch {
    throw new Error("The file is not a JSON object of at most 1 MiB, expected cluster.json.");
  }
}
