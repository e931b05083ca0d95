// Updates elements in place, so that a refresh keeps the focus, the selection, scroll positions and a click in progress.

/**
 * Makes the children of container equal to children, and reuses each node that has the same key.
 * @param {Element} container @param {...(Node | false | undefined)} children
 */
export function updateChildren(container, ...children) {
  const remaining = [...container.childNodes].map((node) => ({ node, key: getKey(node) }));
  for (const child of children.filter((child) => child instanceof Node)) {
    const key = getKey(child);
    const skippedAndMatched = remaining.splice(0, remaining.findIndex((existing) => existing.key === key) + 1);
    const matched = skippedAndMatched.pop();
    skippedAndMatched.forEach(({ node }) => node.remove());
    if (matched) {
      updateNode(matched.node, child);
    } else {
      container.insertBefore(child, remaining[0]?.node ?? null);
    }
  }
  remaining.forEach(({ node }) => node.remove());
}

/** A control's key names its subject, so a click never lands on the action of another row. @param {Node} node */
function getKey(node) {
  if (node instanceof HTMLTableRowElement) {
    return `row ${node.cells[0]?.textContent}`;
  }
  return node instanceof Element ? [node.nodeName, node.ariaLabel, node.getAttribute("href"), node.classList[0]].join(" ") : node.nodeName;
}

/** @param {Node} existing @param {Node} source */
function updateNode(existing, source) {
  if (!(existing instanceof Element && source instanceof Element)) {
    if (existing.nodeValue !== source.nodeValue) {
      existing.nodeValue = source.nodeValue;
    }
    return;
  }
  existing.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => existing.removeAttribute(name));
  [...source.attributes].filter(({ name, value }) => existing.getAttribute(name) !== value).forEach(({ name, value }) => existing.setAttribute(name, value));
  if (existing instanceof HTMLElement && source instanceof HTMLElement) {
    existing.onclick = source.onclick;
  }
  updateChildren(existing, ...source.childNodes);
}
