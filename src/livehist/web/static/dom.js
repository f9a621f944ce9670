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

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const head = createElement("thead", {}, createRow("th", headings));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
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

export function areEqual(left, right) {
  return JSON.stringify(left) === JSON.stringify(right);
}

/** Return a function that rebuilds `element` only when its argument changes, which preserves text selection. */
export function createRenderer(element, buildChildren) {
  let renderedState;
  return (state) => {
    if (!areEqual(state, renderedState)) element.replaceChildren(...[buildChildren(state)].flat());
    renderedState = state;
  };
}

export function downloadJson(fileName, value) {
  const href = URL.createObjectURL(new Blob([JSON.stringify(value)], { type: "application/json" }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
