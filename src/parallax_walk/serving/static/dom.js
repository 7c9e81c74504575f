// Element builders and formatters. Text is only ever assigned through textContent.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, text = "") {
  return Object.assign(document.createElement(tag), { textContent: text });
}

export function appendShape(parent, tag, attributes = {}, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return parent.appendChild(shape);
}

// Leaves equal text untouched, which keeps the user's selection.
export function setText(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

// Gives `parent` one child per item, and reuses the existing children.
export function syncChildren(parent, tag, items, updateChild = setText) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  items.forEach((item, index) => {
    updateChild(parent.children[index] ?? parent.appendChild(createElement(tag)), item);
  });
}

export function fillTable(id, rows) {
  syncChildren(getElement(id), "tr", rows, (row, cells) => syncChildren(row, "td", cells));
}

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatLoss = (loss) => loss?.toFixed(3) ?? "-";

export function formatDuration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${(seconds / 60).toFixed(1)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${(seconds / 86400).toFixed(1)} d`;
}
