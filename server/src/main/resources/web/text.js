// Puts numbers and users' IDs and names into the page. Those are only ever set as text, never as markup.

const UNPRINTABLE = /[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu;
const MOST_LISTED = 1000;

export const byId = (id) => document.getElementById(id);

export const number = (value) => value.toLocaleString("en-US");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const price = (cpm) => cpm.toLocaleString("en-US", { minimumFractionDigits: 2, maximumFractionDigits: 3 });

/** With two decimals, or all of them for a sum under 1. */
export const money = (sum) => sum.toLocaleString("en-US", { minimumFractionDigits: 2, maximumFractionDigits: sum < 1 ? 6 : 2 });

/** Spells out the characters that would be invisible, or would reorder the text around them. */
export function printable(id) {
  return id.replace(UNPRINTABLE, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** The quotes let a stray blank show. */
export const quoted = (text) => `“${printable(text)}”`;

export function element(tag, text = "", className = "") {
  const node = document.createElement(tag);
  node.textContent = text;
  if (className) node.className = className;
  return node;
}

export function segmentCell({ id, name }) {
  if (name === undefined) return element("td", printable(id), "id");
  const td = element("td", "", "id");
  td.append(element("bdi", printable(name), "name"), element("bdi", printable(id), "hint"));
  return td;
}

/** Lists users' texts in an element, which is hidden if there are none. */
export function fillList(id, texts) {
  const more = texts.length - MOST_LISTED;
  const items = texts.slice(0, MOST_LISTED).map(quoted).concat(more > 0 ? [`and ${number(more)} more`] : []);
  byId(id).replaceChildren(...items.map((text) => element("li", text)));
  byId(id).hidden = texts.length === 0;
}

/** A sentence about lines that matched nothing, if they look like the rows of a table. */
export const columnsHint = (texts) =>
  texts.some((text) => /[\t,;]/.test(text)) ? " Some lines seem to hold several columns. Paste only the column of IDs." : "";

/** Sets the text of elements by their IDs. */
export function fill(texts) {
  for (const [id, text] of Object.entries(texts)) byId(id).textContent = text;
}

/** Tells a screen reader what just happened. */
export function announce(text) {
  fill({ status: text });
}
