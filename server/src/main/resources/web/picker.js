// A box that collects segment IDs, and perhaps prefixes and words, with a search as you type.
// It follows the ARIA combobox pattern: arrows move, Enter or Tab chooses, and Escape closes.

import { fits } from "./api.js";
import { Chips, labelOf } from "./chips.js";
import { interpret, pastedEntries, typedEntry } from "./entered.js";
import { suggest } from "./suggestions.js";
import { announce, byId, count, element, printable } from "./text.js";

const TYPING_PAUSE_MS = 120;

const keyOf = ({ text, isPrefix, isWords = false, within, doubt }) => JSON.stringify([text, isPrefix, isWords, within, doubt]);

export class Picker {
  /** An entry with a `doubt` may not mean what it says; see `settle`. */
  #entries = [];
  #unknown = new Set();
  /** What the keyboard can choose. It is empty while the list on the screen is for older text. */
  #choices = [];
  #active = -1;
  /** Counts changes to the typed text, so that a late search result is dropped. */
  #edits = 0;

  constructor(root, onChange) {
    root.append(byId("picker").content.cloneNode(true));
    this.field = root.dataset.field;
    this.label = root.dataset.label;
    this.hint = root.dataset.hint;
    this.takesPrefixes = "prefixes" in root.dataset;
    this.onChange = onChange;
    this.options = root.querySelector(".options");
    this.input = root.querySelector("input");
    this.chips = new Chips(root, (left) => {
      this.entries = left;
      this.input.focus({ preventScroll: true });
    });

    Object.assign(root.querySelector("label"), { htmlFor: this.field, textContent: this.label });
    this.input.id = this.field;
    this.options.id = `${this.field}-options`;
    this.options.setAttribute("aria-label", `Matches for ${this.label}`);
    this.input.setAttribute("aria-controls", this.options.id);
    this.input.addEventListener("input", () => {
      this.#suggest();
      onChange();
    });
    this.input.addEventListener("click", () => this.#suggest());
    this.input.addEventListener("blur", () => this.#close());
    this.input.addEventListener("keydown", (event) => this.#press(event));
    this.input.addEventListener("paste", (event) => this.#paste(event));
    this.options.addEventListener("mousedown", (event) => event.preventDefault());
    this.#draw();
  }

  get entries() {
    return this.#entries;
  }

  set entries(entries) {
    this.#entries = [...new Map(entries.map((entry) => [keyOf(entry), entry])).values()];
    /** Whether the box is empty only because its segments were unknown, and not by the user's choice. */
    this.isEmptied = false;
    this.#draw();
    this.onChange();
  }

  /** Whether the box holds text that is not an entry yet. */
  get isTyping() {
    return this.input.value.trim() !== "";
  }

  /** Replaces the entries, and drops any text that is being typed. */
  reset(entries) {
    this.input.value = "";
    this.#close();
    this.entries = entries;
  }

  /** Adds what was typed, so that neither a run nor a paste drops it. */
  commit() {
    if (this.isTyping) this.#add([typedEntry(this.input.value, this.takesPrefixes)]);
  }

  /** Asks the gateway what the doubtful entries mean. */
  async settle() {
    while (true) {
      const doubtful = this.#entries.filter((entry) => entry.doubt);
      if (doubtful.length === 0) return;
      const meanings = await interpret(doubtful);
      this.entries = this.#entries.map((entry) => meanings.get(entry) ?? entry);
    }
  }

  /** The entries that words narrow. */
  get #narrowed() {
    return this.field === "pool" ? this.#entries : [];
  }

  markUnknown(ids) {
    this.#unknown = new Set(ids);
    this.#draw();
  }

  /** Returns whether that emptied the box. */
  removeUnknown() {
    if (!this.#entries.some((entry) => this.#isUnknown(entry))) return false;
    this.entries = this.#entries.filter((entry) => !this.#isUnknown(entry));
    return (this.isEmptied = this.#entries.length === 0);
  }

  #isUnknown(entry) {
    // A prefix may have the text of an unknown ID, and is at fault only if it is too long.
    return !entry.isWords && this.#unknown.has(entry.text) && !(entry.isPrefix && fits(entry.text));
  }

  #add(entries) {
    this.reset([...this.#entries, ...entries]);
    announce(`Added ${entries.length === 1 ? labelOf(entries[0], this.#narrowed) : count(entries.length, "segment")}`);
    // Running a plan settles them again, and reports the failure then.
    this.settle().catch(() => {});
  }

  #draw() {
    this.chips.show(this.#entries, (entry) => this.#isUnknown(entry), this.#narrowed);
    this.input.placeholder = this.#entries.length > 0 ? "Add another" : this.hint;
  }

  async #suggest() {
    const edit = this.#dropChoices();
    await new Promise((resolve) => setTimeout(resolve, TYPING_PAUSE_MS));
    if (edit !== this.#edits) return;
    const offered = await suggest(this.input.value, this.takesPrefixes).catch((problem) => ({
      choices: [],
      message: `Search failed: ${problem.message}`,
    }));
    if (edit === this.#edits) this.#open(offered);
  }

  #open({ choices, message }) {
    this.#choices = choices;
    const options = choices.map((choice, index) => {
      const option = Object.assign(element("li"), { id: `${this.options.id}-${index}` });
      option.append(this.#caption(choice), element("span", this.#noteOn(choice), "hint"));
      option.addEventListener("click", () => this.#choose(choice));
      return option;
    });
    if (message) {
      options.unshift(Object.assign(element("li", message), { ariaDisabled: "true" }));
      announce(message);
    }
    options.forEach((option) => option.setAttribute("role", "option"));
    this.options.replaceChildren(...options);
    this.options.hidden = false;
    this.options.scrollTop = 0;
    this.input.setAttribute("aria-expanded", "true");
  }

  #caption(choice) {
    const label = labelOf(choice, this.#narrowed);
    if (choice.name === undefined) return element("bdi", label);
    const caption = element("span");
    caption.append(element("bdi", printable(choice.name), "name"), element("bdi", label, "hint"));
    return caption;
  }

  /** The count for some words is of all segments, so it does not hold beside prefixes. */
  #noteOn({ isWords, note }) {
    return isWords && this.#narrowed.some((entry) => entry.isPrefix) ? "" : note;
  }

  /** Returns the number of this edit. */
  #dropChoices() {
    this.#choices = [];
    this.#highlight(-1);
    return ++this.#edits;
  }

  #close() {
    this.#dropChoices();
    this.options.hidden = true;
    this.input.setAttribute("aria-expanded", "false");
  }

  #choose({ text, isPrefix, isWords, isFolder }) {
    if (!isFolder) return this.#add([{ text, isPrefix, isWords }]);
    this.input.value = text;
    this.#suggest();
    this.onChange();
  }

  #highlight(index) {
    this.#active = index;
    const active = byId(`${this.options.id}-${index}`);
    for (const option of this.options.children) option.setAttribute("aria-selected", option === active);
    this.input.setAttribute("aria-activedescendant", active?.id ?? "");
    active?.scrollIntoView({ block: "nearest" });
  }

  #press(event) {
    if (event.isComposing) return;
    const total = this.#choices.length;
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      const next = event.key === "ArrowDown" ? this.#active + 1 : Math.max(0, this.#active) - 1;
      if (this.options.hidden) this.#suggest();
      else if (total > 0) this.#highlight((next + total) % total);
    } else if ((event.key === "Enter" || event.key === "Tab") && this.#active >= 0) {
      const choice = this.#choices[this.#active];
      this.#choose(choice);
      // Tab goes on to the next box, unless it has only opened a folder.
      if (event.key === "Tab" && !choice.isFolder) return;
    } else if (event.key === "Enter" && this.isTyping) {
      this.commit();
    } else if (event.key === "Escape") {
      this.#close();
    } else {
      return;
    }
    event.preventDefault();
  }

  #paste(event) {
    const text = event.clipboardData.getData("text");
    if (!/[\r\n]/.test(text)) return;
    event.preventDefault();
    // A paste replaces the text that is selected, as in any box.
    this.input.setRangeText("");
    this.commit();
    const entries = pastedEntries(text, this.takesPrefixes);
    if (entries.length > 0) this.#add(entries);
  }
}
