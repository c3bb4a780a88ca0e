// Decides what to offer for some typed text.
// A choice is an entry {text, isPrefix} with a `note`. One with `isFolder` is browsed, not added.

import { search } from "./api.js";
import { count, number } from "./text.js";

/** The most that a search returns. Folders are found among these. */
const SEARCHED = 1000;
const SEGMENTS_OFFERED = 8;

/** {choices, message}. The message says what the choices leave out, and may be empty. */
export async function suggest(typed, takesPrefixes) {
  const found = await search(typed, SEARCHED);
  if (found.matches > 0 || !typed) return offer(typed, found, takesPrefixes);
  const message = "No segment starts with this.";
  const similar = await similarTo(typed.trim(), takesPrefixes);
  return { choices: similar, message: similar.length > 0 ? `${message} These are similar.` : message };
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
  if (matches === 0) return { choices, message: "This cluster has no segments yet." };
  const message = `Among the ${number(SEARCHED)} largest of ${number(matches)}. Type more to find the rest.`;
  return { choices, message: isPartial ? message : "" };
}

const segmentChoice = ({ id, size }) => ({ text: id, isPrefix: false, note: number(size) });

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

/** The gateway matches byte for byte, so this tries other capitals, and then looks inside the largest IDs. */
async function similarTo(text, takesPrefixes) {
  const lower = text.toLowerCase();
  const containing = (await search("", SEARCHED)).segments.filter(({ id }) => id.toLowerCase().includes(lower));
  const asStored = containing.find(({ id }) => id.toLowerCase().startsWith(lower))?.id.slice(0, text.length);
  const capitalized = lower.replace(/^./u, (first) => first.toUpperCase());
  for (const spelling of new Set([text, asStored ?? lower, lower, capitalized, text.toUpperCase()])) {
    const found = await search(spelling, SEARCHED);
    if (found.matches > 0) return offer(spelling, found, takesPrefixes).choices;
  }
  return containing.slice(0, SEGMENTS_OFFERED).map(segmentChoice);
}
