// Decides what to offer for some typed text.
// A choice is an entry {text, isPrefix, isWords?} with a `note`, and perhaps a `name`. One with `isFolder` is browsed, not added.

import { MOST_FOUND, search } from "./api.js";
import { count, number, price } from "./text.js";

const SEGMENTS_OFFERED = 8;
const MOST_WORDS = 8;

/** {choices, message}. The message says what the choices leave out, and may be empty. */
export async function suggest(typed, takesPrefixes) {
  const found = await search(typed, MOST_FOUND);
  const started = offer(typed, found, takesPrefixes);
  if (!typed.trim() || (found.matches > 0 && typed.endsWith("/"))) return started;
  const words = typed.trim().split(/\s+/);
  if (words.length > MOST_WORDS) return found.matches > 0 ? started : { choices: [], message: `Search for up to ${MOST_WORDS} words.` };
  const worded = await search("", MOST_FOUND, words.join(" "));
  const { choices, message } = found.matches > 0 ? started : await inStoredCapitals(typed.trim(), worded, takesPrefixes);
  const all = { text: words.join(" "), isPrefix: false, isWords: true, note: count(worded.matches, "segment") };
  const others = worded.segments.filter(({ id }) => !choices.some((choice) => choice.text === id && !choice.isPrefix));
  if (worded.matches > found.matches) choices.push(...(takesPrefixes ? [all] : []), ...others.slice(0, SEGMENTS_OFFERED).map(segmentChoice));
  return { choices, message: choices.length > 0 ? message : "No segment starts with this, or has these words." };
}

/** Prefixes match byte for byte, but a search by words shows how the IDs spell one. */
async function inStoredCapitals(text, worded, takesPrefixes) {
  const stored = worded.segments.map(({ id }) => id.slice(0, text.length)).find((start) => start.toLowerCase() === text.toLowerCase());
  if (stored) return offer(stored, await search(stored, MOST_FOUND), takesPrefixes);
  const message = `The largest of ${number(worded.matches)}. Add a word to find the rest.`;
  return { choices: [], message: worded.matches > SEGMENTS_OFFERED ? message : "" };
}

function offer(prefix, { matches, segments }, takesPrefixes) {
  const whole = segments.filter(({ id }) => id === prefix);
  const others = segments.filter(({ id }) => id !== prefix);
  const all = { text: prefix, isPrefix: true, note: `all ${count(matches, "segment")}` };
  const isPartial = matches > segments.length;
  const folders = foldersOf(prefix, others, isPartial);
  const choices = [
    ...whole.map(segmentChoice),
    ...(takesPrefixes && prefix && matches > 0 ? [all] : []),
    ...folders,
    ...others.slice(0, SEGMENTS_OFFERED).map(segmentChoice),
  ];
  if (matches === 0) return { choices, message: prefix ? "No segment starts with this." : "This cluster has no segments yet." };
  const message = `Among the ${number(MOST_FOUND)} largest of ${number(matches)}. Type more to find the rest.`;
  return { choices, message: isPartial ? message : "" };
}

function segmentChoice({ id, size, name, cpm }) {
  return { text: id, isPrefix: false, name, note: number(size) + (cpm === undefined ? "" : `\nCPM ${price(cpm)}`) };
}

/** The IDs' beginnings up to the next slash: providers at first, and then their categories. */
function foldersOf(prefix, segments, isPartial) {
  const counts = new Map();
  for (const { id } of segments) {
    const folder = id.slice(0, id.indexOf("/", prefix.length) + 1);
    if (folder) counts.set(folder, (counts.get(folder) ?? 0) + 1);
  }
  return [...counts.keys()].sort(new Intl.Collator("en", { numeric: true }).compare).map((text) => ({
    text,
    isFolder: true,
    note: `${isPartial ? "browse" : count(counts.get(text), "segment")} ›`,
  }));
}
