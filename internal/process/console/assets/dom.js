// Builds elements. A string always becomes a text node, never markup.

/** @typedef {Node | string | false | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Partial<HTMLElementTagNameMap[Tag]>} properties @param {...Child} children
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...selectPresent(children));
  return /** @type {HTMLElementTagNameMap[Tag]} */ (element);
}

/** @param {Child[]} children */
function selectPresent(children) {
  return children.filter((child) => child !== false && child !== undefined);
}

/** @param {string} title @param {...Child} children */
export function createSection(title, ...children) {
  return createElement("section", { ariaLabel: title }, createElement("h2", {}, title), ...children);
}

/**
 * @param {string[]} headings One that begins with "#" is that of a numeric column.
 * @param {(Child | number)[][]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText = "") {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const getClassName = (/** @type {number} */ index) => (headings[index]?.startsWith("#") ? "number" : "");
  const head = headings.map((heading, index) => createElement("th", { className: getClassName(index) }, heading.replace(/^#/, "")));
  const body = rows.map((row) => createElement("tr", {}, ...row.map((cell, index) =>
    createElement("td", { className: getClassName(index) }, typeof cell === "number" ? formatNumber(cell) : cell))));
  return createElement("div", { className: "scroll" },
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...head)), createElement("tbody", {}, ...body)));
}

/** @param {Record<string, Child>} fields */
export function createFieldList(fields) {
  return createElement("dl", {}, ...Object.entries(fields).flatMap(([name, value]) =>
    value ? [createElement("dt", {}, name), createElement("dd", {}, value)] : []));
}

/** @param {"good" | "warning" | "error" | "accent" | "neutral"} severity @param {string} text */
export function createBadge(severity, text, title = "") {
  return createElement("span", { className: `badge ${severity}`, title }, text);
}

/** @param {...Child} children */
export function createGroup(...children) {
  return createElement("span", { className: "group" }, ...children);
}

/** @param {string} text @param {string} subject Tells this button from others with its text. @param {() => void} onclick */
export function createButton(text, subject, onclick) {
  return createElement("button", { type: "button", ariaLabel: `${text} ${subject}`.trim(), onclick }, text);
}

/** @param {string} text @param {string} href */
export function createLink(text, href) {
  return createElement("a", { href }, text);
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** @param {...Child} children */
export function createNote(...children) {
  return createElement("p", { className: "note" }, ...children);
}

/** @param {unknown} error */
export function createAlert(error) {
  return createElement("p", { className: "alert", role: "alert" }, error instanceof Error ? error.message : String(error));
}

/** @param {string} role @param {string} subject */
export function createRoleNote(role, subject) {
  return createNote(`${subject} need a token with the role `, createCode(role), ", for all modules.");
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 1 ? 2 : value < 100 ? 1 : 0 });
}

/** @param {string | number} time RFC 3339, or Unix milliseconds. */
export function formatTime(time) {
  return `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}
