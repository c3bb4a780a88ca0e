// A box that collects segment IDs, and perhaps prefixes, with a search as you type.
// It follows the ARIA combobox pattern: arrows move, Enter adds and Escape closes.

import { search } from "./api.js";
import { announce, byId, count, element, number, printable } from "./text.js";

const SUGGESTIONS = 8;
const CHIPS_SHOWN = 12;
const TYPING_PAUSE_MS = 120;

const keyOf = ({ text, isPrefix }) => `${isPrefix}:${text}`;
const labelOf = ({ text, isPrefix }) => printable(text) + (isPrefix ? "…" : "");

export class Picker {
  #entries = [];
  #unknown = new Set();
  #choices = [];
  #active = -1;
  /** Counts changes to the typed text, so that a late search result is dropped. */
  #edits = 0;

  constructor(root, onChange) {
    root.append(byId("picker").content.cloneNode(true));
    this.field = root.dataset.field;
    this.hint = root.dataset.hint;
    this.takesPrefixes = "prefixes" in root.dataset;
    this.onChange = onChange;
    this.chips = root.querySelector(".chips");
    this.options = root.querySelector(".options");
    this.input = root.querySelector("input");

    Object.assign(root.querySelector("label"), { htmlFor: this.field, textContent: root.dataset.label });
    this.input.id = this.field;
    this.options.id = `${this.field}-options`;
    this.options.setAttribute("aria-label", `Matches for ${root.dataset.label}`);
    this.input.setAttribute("aria-controls", this.options.id);
    this.input.addEventListener("input", () => this.#suggest());
    this.input.addEventListener("click", () => this.#suggest());
    this.input.addEventListener("blur", () => this.#close());
    this.input.addEventListener("keydown", (event) => this.#press(event));
    this.input.addEventListener("paste", (event) => this.#paste(event));
    this.options.addEventListener("mousedown", (event) => event.preventDefault());
    this.#drawChips();
  }

  get entries() {
    return this.#entries;
  }

  set entries(entries) {
    this.#entries = [...new Map(entries.map((entry) => [keyOf(entry), entry])).values()];
    this.input.value = "";
    this.#close();
    this.#drawChips();
    this.onChange();
  }

  /** Adds what was typed, so that running a plan never ignores it. */
  commit() {
    if (this.input.value.trim()) this.#add([{ text: this.input.value, isPrefix: this.takesPrefixes }]);
  }

  markUnknown(ids) {
    this.#unknown = new Set(ids);
    this.#drawChips();
  }

  removeUnknown() {
    this.entries = this.#entries.filter((entry) => !this.#isUnknown(entry));
  }

  #isUnknown(entry) {
    return !entry.isPrefix && this.#unknown.has(entry.text);
  }

  #add(entries) {
    this.entries = [...this.#entries, ...entries];
    announce(`Added ${entries.length === 1 ? labelOf(entries[0]) : count(entries.length, "segment")}`);
  }

  #drawChips() {
    const chips = this.#entries
      .slice(0, CHIPS_SHOWN)
      .map((entry) => this.#chip(labelOf(entry), this.#isUnknown(entry), (other) => other !== entry));
    const more = this.#entries.length - CHIPS_SHOWN;
    if (more > 0) chips.push(this.#chip(`${number(more)} more`, false, (_, index) => index < CHIPS_SHOWN));
    this.chips.replaceChildren(...chips);
    this.input.placeholder = chips.length > 0 ? "Add another" : this.hint;
  }

  #chip(label, isUnknown, keeps) {
    const remove = Object.assign(element("button", "×"), { type: "button" });
    remove.setAttribute("aria-label", `Remove ${label}`);
    remove.addEventListener("click", () => {
      this.entries = this.#entries.filter(keeps);
      this.input.focus();
    });
    const chip = element("li", "", isUnknown ? "unknown" : "");
    chip.append(element("bdi", label), remove);
    return chip;
  }

  async #suggest() {
    const edit = ++this.#edits;
    this.#highlight(-1);
    await new Promise((resolve) => setTimeout(resolve, TYPING_PAUSE_MS));
    if (edit !== this.#edits) return;
    const typed = this.input.value;
    const [choices, message] = await search(typed, SUGGESTIONS).then(
      (found) => [this.#choicesFor(typed, found), "No segment starts with this."],
      (problem) => [[], `Search failed: ${problem.message}`],
    );
    if (edit === this.#edits) this.#open(choices, message);
  }

  #choicesFor(typed, { matches, segments }) {
    const choices = segments.map(({ id, size }) => ({ text: id, isPrefix: false, note: number(size) }));
    if (this.takesPrefixes && typed && matches > 0) {
      choices.unshift({ text: typed, isPrefix: true, note: `all ${count(matches, "segment")}` });
    }
    return choices;
  }

  #open(choices, messageIfNone) {
    this.#choices = choices;
    const options = choices.map((choice, index) => {
      const option = Object.assign(element("li"), { id: `${this.options.id}-${index}` });
      option.append(element("bdi", labelOf(choice)), element("span", choice.note, "hint"));
      option.addEventListener("click", () => this.#choose(choice));
      return option;
    });
    if (options.length === 0) {
      options.push(Object.assign(element("li", messageIfNone), { ariaDisabled: "true" }));
      announce(messageIfNone);
    }
    options.forEach((option) => option.setAttribute("role", "option"));
    this.options.replaceChildren(...options);
    this.#highlight(-1);
    this.options.hidden = false;
    this.input.setAttribute("aria-expanded", "true");
  }

  #close() {
    this.#edits++;
    this.#highlight(-1);
    this.options.hidden = true;
    this.input.setAttribute("aria-expanded", "false");
  }

  #choose({ text, isPrefix }) {
    this.#add([{ text, isPrefix }]);
  }

  #highlight(index) {
    this.#active = index;
    [...this.options.children].forEach((option, at) => option.setAttribute("aria-selected", at === index));
    this.input.setAttribute("aria-activedescendant", this.options.children[index]?.id ?? "");
  }

  #press(event) {
    if (event.isComposing) return;
    const total = this.#choices.length;
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      const next = event.key === "ArrowDown" ? this.#active + 1 : Math.max(0, this.#active) - 1;
      if (this.options.hidden) this.#suggest();
      else if (total > 0) this.#highlight((next + total) % total);
    } else if (event.key === "Enter" && this.#active >= 0) {
      this.#choose(this.#choices[this.#active]);
    } else if (event.key === "Enter" && this.input.value) {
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
    const ids = text.split(/[\r\n]+/).filter((line) => line.trim());
    this.#add(ids.map((id) => ({ text: id, isPrefix: false })));
  }
}
