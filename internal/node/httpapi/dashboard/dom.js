// Text reaches the page only as text nodes, since branch names and problems come from users and other nodes.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const keyOf = (node) => node.dataset?.key;

// show gives a parent these children, and touches only what differs, so that focus, selected text and open lists last.
// An element with a data-key stays the same element when others come and go around it.
export function show(parent, ...children) {
  const focused = parent.contains(document.activeElement) && keyOf(document.activeElement);
  patchChildren(parent, [...html("div", {}, ...children).childNodes]);
  if (focused && !parent.contains(document.activeElement)) {
    parent.querySelector(`[data-key="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  }
}

function patchChildren(parent, wanted) {
  const wantedKeys = new Set(wanted.map(keyOf)),
    keyed = new Map();
  for (const old of [...parent.childNodes].filter(keyOf)) {
    if (wantedKeys.has(keyOf(old))) keyed.set(keyOf(old), old);
    else old.remove();
  }
  let next = parent.firstChild;
  for (const node of wanted) {
    const old = keyOf(node) ? keyed.get(keyOf(node)) : next && !keyOf(next) && next;
    keyed.delete(keyOf(node));
    const kept = old && old.nodeName === node.nodeName ? patch(old, node) : node;
    if (kept === next) next = next.nextSibling;
    else parent.insertBefore(kept, next);
  }
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function patch(old, node) {
  if (old.isEqualNode(node)) return old;
  if (node.nodeType === Node.TEXT_NODE) return Object.assign(old, { data: node.data });
  for (const name of old.getAttributeNames()) {
    if (!node.hasAttribute(name) && name !== "open") old.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  patchChildren(old, [...node.childNodes]);
  return old;
}

// terms turns names and values into the children of a definition list. It leaves out empty values.
export const terms = (values) =>
  Object.entries(values)
    .filter(([, value]) => value !== "")
    .map(([name, value]) => html("div", { "data-key": name }, html("dt", {}, name), html("dd", {}, ...[value].flat())));
