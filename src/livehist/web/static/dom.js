// Element builders. String children become text nodes, so user text is never parsed as markup.

export function createElement(tagAndClasses, properties = {}, ...children) {
  const [tag, ...classNames] = tagAndClasses.split(".");
  const element = Object.assign(document.createElement(tag), properties);
  element.classList.add(...classNames);
  element.append(...children.flat());
  return element;
}

export function createBar(fraction) {
  return createElement("progress", { max: 1, value: Number.isFinite(fraction) ? fraction : 0 });
}

export function createBadge(status) {
  return createElement(`span.lh-badge.lh-${status}`, {}, status);
}

export function createNotice(level, ...children) {
  return createElement(`div.lh-notice.lh-${level}`, {}, ...children);
}

export function createCard(title, ...children) {
  return createElement("section.lh-card", { ariaLabel: title }, createElement("h2", {}, title), ...children);
}

/** `keys` identifies the rows for `patchChildren`. */
export function createTable(headings, rows, keys = []) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const head = createElement("thead", {}, createRow("th", headings));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  keys.forEach((key, index) => (body.children[index].dataset.key = key));
  return createElement("table", {}, head, body);
}

/** `options` has [value, text] pairs. `onChange` receives the value with its original type. */
export function createSelect(label, options, selectedValue, onChange) {
  const select = createElement(
    "select",
    { ariaLabel: label, onchange: () => onChange(options[select.selectedIndex][0]) },
    options.map(([value, text]) => createElement("option", { selected: areEqual(value, selectedValue) }, text)),
  );
  return createElement("label", {}, label, select);
}

export function createCheckbox(label, checked, onChange) {
  const input = createElement("input", { type: "checkbox", checked, onchange: () => onChange(input.checked) });
  return createElement("label", {}, input, label);
}

export function createSearchInput(label, settings) {
  const oninput = ({ target }) => settings.update({ search: target.value || undefined });
  const value = settings.values.search ?? "";
  return createElement("input", { type: "search", placeholder: label, ariaLabel: label, value, oninput });
}

export function areEqual(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}

function patchNode(node, newNode) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== newNode.data) node.data = newNode.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...newNode.getAttributeNames()])) {
    const value = newNode.getAttribute(name);
    if (name === "open") continue; // The user sets it.
    if (value === null) node.removeAttribute(name);
    else if (value !== node.getAttribute(name)) node.setAttribute(name, value);
  }
  patchChildren(node, [...newNode.childNodes]);
}

/**
 * Give `parent` the attributes and text of `newChildren` while reusing its nodes, so that focus, text selection and a
 * click in progress survive. Nodes are matched by `data-key`, or else by index. A reused node keeps its event handlers.
 */
export function patchChildren(parent, newChildren) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const nodeByKey = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const newKeys = new Set(newChildren.map(getKey));
  for (const [key, node] of nodeByKey) if (!newKeys.has(key)) node.remove();
  newChildren.forEach((newNode, index) => {
    const node = nodeByKey.get(getKey(newNode, index)) ?? newNode;
    if (node !== newNode) patchNode(node, newNode);
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export function downloadFile(fileName, content) {
  const href = URL.createObjectURL(new Blob([content]));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
