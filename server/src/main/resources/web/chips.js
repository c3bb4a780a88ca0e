// Shows the entries of a box, each with a button that removes it. A long list starts folded.

import { element, number, printable, quoted } from "./text.js";

const SHOWN_AT_FIRST = 12;
/** A list may hold 100,000, which are too many to draw at once. */
const SHOWN_PER_CLICK = 500;

/** Words narrow the prefixes among some `entries`, so their label depends on those. */
export function labelOf({ text, isPrefix, isWords, within }, entries) {
  if (!isWords) return printable(text) + (isPrefix ? "…" : "");
  if (within?.length > 0) return `Of ${within.map((prefix) => `${printable(prefix)}…`).join(", ")}, those with ${quoted(text)}`;
  if (within || !entries.some((entry) => entry.isPrefix)) return `All with ${quoted(text)}`;
  return `Of the prefixes, ${entries.some((entry) => entry.isWords && entry.text !== text) ? "" : "only "}those with ${quoted(text)}`;
}

export class Chips {
  #shown = SHOWN_AT_FIRST;
  #entries = [];
  #isUnknown = () => false;
  #narrowed = [];

  /** `onRemove` gets the entries that are left. */
  constructor(root, onRemove) {
    this.list = root.querySelector(".chips");
    this.tools = root.querySelector(".chip-tools");
    this.more = root.querySelector(".more");
    this.onRemove = onRemove;
    this.more.addEventListener("click", () => {
      this.#shown = this.#shown < this.#entries.length ? this.#shown + SHOWN_PER_CLICK : SHOWN_AT_FIRST;
      this.#draw();
    });
    root.querySelector(".clear").addEventListener("click", () => onRemove([]));
  }

  /** `narrowed` are the entries that words narrow. */
  show(entries, isUnknown, narrowed) {
    this.#narrowed = narrowed;
    this.#entries = entries;
    this.#isUnknown = isUnknown;
    if (entries.length <= SHOWN_AT_FIRST) this.#shown = SHOWN_AT_FIRST;
    this.#draw();
  }

  #draw() {
    const { scrollTop } = this.list;
    this.list.replaceChildren(...this.#entries.slice(0, this.#shown).map((entry) => this.#chip(entry)));
    this.list.scrollTop = scrollTop;
    const folded = this.#entries.length - this.#shown;
    const ofAll = folded > SHOWN_PER_CLICK ? `${SHOWN_PER_CLICK} of ` : "";
    this.more.textContent = folded > 0 ? `Show ${ofAll}${number(folded)} more` : "Show fewer";
    this.tools.hidden = this.#entries.length <= SHOWN_AT_FIRST;
  }

  #chip(entry) {
    const remove = Object.assign(element("button", "×"), { type: "button" });
    remove.setAttribute("aria-label", `Remove ${labelOf(entry, this.#narrowed)}`);
    remove.addEventListener("click", () => this.onRemove(this.#entries.filter((other) => other !== entry)));
    const chip = element("li", "", this.#isUnknown(entry) ? "unknown" : "");
    chip.append(element("bdi", labelOf(entry, this.#narrowed)), remove);
    return chip;
  }
}
