// Each entry of “Never pick” keeps segments out by itself, but a request's words narrow its prefixes.
// So where the box has both, one of them must be spelled out as IDs.

import { MOST_FOUND, Problem, search } from "./api.js";
import { number } from "./text.js";

/** The entries that some searches find, or null if they cannot list them all. */
async function spelledOut(prefixes, words) {
  const entries = [];
  for (const prefix of prefixes) {
    const { matches, segments } = await search(prefix, MOST_FOUND, words);
    if (matches > segments.length) return null;
    entries.push(...segments.map(({ id }) => ({ text: id, isPrefix: false })));
  }
  return entries;
}

export const isMixed = (entries) => entries.some((entry) => entry.isWords) && entries.some((entry) => entry.isPrefix);

/** Maps either the words or each prefix to the entries that take its place. */
export async function unmix(entries) {
  const words = entries.find((entry) => entry.isWords);
  // What matches nothing stays as an ID, so that the plan reports it.
  const inPlaceOf = (entry, found) => [entry, found.length > 0 ? found : [{ text: entry.text, isPrefix: false }]];
  const worded = await spelledOut(words.within ?? [""], words.text);
  if (worded) return new Map([inPlaceOf(words, worded)]);
  const replaced = [];
  for (const prefix of entries.filter((entry) => entry.isPrefix)) {
    const found = await spelledOut([prefix.text]);
    if (!found) throw new Problem(400, `“Never pick” cannot hold both words and a prefix that each match over ${number(MOST_FOUND)} segments. Remove or narrow one.`);
    replaced.push(inPlaceOf(prefix, found));
  }
  return new Map(replaced);
}
