// Turns the entries of “Pool” or “Never pick” into a request's selections, and back.
// Words with `within` narrow just those prefixes. Other words narrow the box's prefixes in the pool, and none in “Never pick”.

export const entriesOf = (texts = [], isPrefix = false) => texts.map((text) => ({ text, isPrefix }));

export const idsIn = (entries) => entries.filter(({ isPrefix, isWords }) => !isPrefix && !isWords).map(({ text }) => text);

/** A request's `candidates` or `exclude` as a list, with no field left out. */
export const partsOf = (selections = []) => [selections].flat().map(({ prefixes = [], segments = [], words }) => ({ prefixes, segments, words }));

/** At least one selection. The first has all the IDs. */
export function toSelections(entries, isPool) {
  const prefixes = entries.filter((entry) => entry.isPrefix).map(({ text }) => text);
  const sets = entries.filter((entry) => entry.isWords);
  const worded = sets.map(({ text, within }) => ({ prefixes: within ?? (isPool ? prefixes : []), words: text }));
  const areNarrowed = isPool && sets.some(({ within }) => !within);
  const [first = { prefixes }, ...others] = prefixes.length > 0 && !areNarrowed ? [{ prefixes }, ...worded] : worded;
  return partsOf([{ ...first, segments: idsIn(entries) }, ...others]);
}

export function fromSelections(selections, isPool) {
  const parts = partsOf(selections);
  const worded = parts.filter(({ words }) => words);
  const plain = parts.filter(({ words }) => !words).flatMap(({ prefixes }) => prefixes);
  const sharePrefixes = isPool && plain.length === 0 && new Set(worded.map(({ prefixes }) => JSON.stringify(prefixes))).size === 1;
  const wordsOf = ({ words, prefixes }) => {
    const within = sharePrefixes || (!isPool && prefixes.length === 0) ? undefined : prefixes;
    return { text: words, isPrefix: false, isWords: true, within };
  };
  return [...entriesOf(sharePrefixes ? worded[0].prefixes : plain, true), ...worded.map(wordsOf), ...entriesOf(parts.flatMap(({ segments }) => segments))];
}

/** A test of whether some candidates may select an ID. */
export function mayHold(candidates) {
  const parts = partsOf(candidates);
  const isOpen = parts.length === 0 || parts.some(({ prefixes, segments, words }) => prefixes.length === 0 && (words || segments.length === 0));
  const ids = new Set(parts.flatMap(({ segments }) => segments));
  return (id) => isOpen || ids.has(id) || parts.some(({ prefixes }) => prefixes.some((prefix) => id.startsWith(prefix)));
}

/** Whether the gateway cut some candidates down to a token's prefixes. */
export function wasNarrowed(asked, used) {
  const prefixesOf = (candidates) => {
    const lists = partsOf(candidates).filter(({ prefixes, words }) => words || prefixes.length > 0);
    return String([...new Set(lists.map(({ prefixes }) => JSON.stringify([...new Set(prefixes)].sort())))].sort());
  };
  return prefixesOf(asked) !== prefixesOf(used);
}
