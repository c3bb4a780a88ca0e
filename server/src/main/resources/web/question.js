// A question is {k, lists, pricing, snapshot?, cluster?, exact?, prove?}. `lists` maps each field to its entries, and
// an entry is {text, isPrefix, isWords?, within?}. A field has at most one of words. `pricing` has the request's fields of money.
// This file turns one into a request, and into a link and back.

import { isMixed } from "./exclusions.js";

const FIELDS = ["pool", "exclude", "include", "all_of", "any_of", "also_any_of", "none_of"];
export const SUMS = ["budget", "impressions", "max_cpm"];
const PREFIX = "_prefix";
const WORDS = "_words";
/** A proof can take far longer than a plan, and Cancel ends it sooner. */
const PROOF_TIMEOUT_MS = 300_000;

/** The fields of money that some values give. The usual billing is left out, and so is any without impressions. */
export function pricingOf(valueOf) {
  const pricing = Object.fromEntries(SUMS.filter((name) => (valueOf(name) ?? "") !== "").map((name) => [name, Number(valueOf(name))]));
  return "impressions" in pricing && valueOf("billing") === "lowest" ? { ...pricing, billing: "lowest" } : pricing;
}

/** Excluded words hold the prefixes that they narrow, as `within`, so that every entry keeps segments out by itself. */
function folded(entries) {
  const within = entries.filter((entry) => entry.isPrefix).map(({ text }) => text);
  return isMixed(entries) ? entries.filter((entry) => !entry.isPrefix).map((entry) => (entry.isWords ? { ...entry, within } : entry)) : entries;
}

const unfolded = (entries) => entries.flatMap((entry) => [...(entry.within ?? []).map((text) => ({ text, isPrefix: true })), entry]);

export function toRequest({ k, lists, pricing, snapshot, cluster, exact, prove }) {
  const texts = (field, isPrefix = false) =>
    unfolded(lists[field]).filter((entry) => entry.isPrefix === isPrefix && !entry.isWords).map((entry) => entry.text);
  const words = (field) => lists[field].find((entry) => entry.isWords)?.text;
  const selection = (field) => ({ prefixes: texts(field, true), segments: texts(field), words: words(field) });
  const alternatives = lists.also_any_of.length > 0 ? [texts("also_any_of")] : [];
  return {
    k,
    candidates: lists.pool.length > 0 ? selection("pool") : undefined,
    exclude: selection("exclude"),
    include: texts("include"),
    target: { all_of: [...texts("all_of"), ...alternatives], any_of: texts("any_of"), none_of: texts("none_of") },
    ...pricing,
    snapshot,
    cluster,
    exact,
    prove,
    timeout_ms: prove ? PROOF_TIMEOUT_MS : undefined,
    compare: true,
  };
}

/** The question that a request asks, or null if its target has more lists than the form has boxes. */
export function fromRequest({ k, candidates, exclude, include, target: { all_of = [], any_of, none_of } = {}, ...others }) {
  const entries = (texts = [], isPrefix = false) => texts.map((text) => ({ text, isPrefix }));
  const selection = ({ prefixes, words, segments } = {}) =>
    [...entries(prefixes, true), ...(words ? [{ text: words, isPrefix: false, isWords: true }] : []), ...entries(segments)];
  const inner = all_of.filter(Array.isArray);
  const alternatives = any_of || inner.length < 2 ? [any_of, ...inner] : inner;
  if (alternatives.length > 2) return null;
  const lists = {
    pool: selection(candidates),
    exclude: folded(selection(exclude)),
    include: entries(include),
    all_of: entries(all_of.filter((item) => !Array.isArray(item))),
    any_of: entries(alternatives[0]),
    also_any_of: entries(alternatives[1]),
    none_of: entries(none_of),
  };
  return { k, lists, pricing: pricingOf((name) => others[name]) };
}

/** Whether the entries of a pool may select a segment. */
export function mayHold(pool, id) {
  const isOpen = !pool.some((entry) => entry.isPrefix) && (pool.length === 0 || pool.some((entry) => entry.isWords));
  return isOpen || pool.some(({ text, isPrefix }) => (isPrefix ? id.startsWith(text) : id === text));
}

/** Whether the gateway cut a question's pool down to a token's prefixes. */
export function wasNarrowed(question, answer) {
  const prefixesOf = ({ candidates }) => JSON.stringify([...new Set(candidates?.prefixes)].sort());
  return prefixesOf(toRequest(question)) !== prefixesOf(answer.question);
}

/** A user's text in quotes, which is left alone, or else a field of the request with its index. */
const REQUEST_FIELD =
  /"[^"]*"|\b(?:(candidates|exclude)\.(?:prefixes|segments|words)|target\.(\w+_of)|^(include)|(k)(?= is | must ))\b(?:\[(\d+)](?:\[\d+])?)?/g;

/** Rewrites a refusal to use the form's labels, by field, in place of the request's field names. */
export function withLabels(detail, labels, lists) {
  return detail.replace(REQUEST_FIELD, (match, selection, target, include, k, index) => {
    const field = selection === "candidates" ? "pool" : (selection ?? target ?? include ?? k);
    const label = labels[field === "all_of" && meansAlternatives(index, lists) ? "also_any_of" : field];
    if (!label) return match;
    return `${index ? "An entry of " : ""}“${label}”`;
  });
}

/** Two boxes fill `target.all_of`. A refusal gives an index into it, or is of a segment that is also included. */
function meansAlternatives(index, lists) {
  if (index) return Number(index) >= lists.all_of.length;
  const included = new Set(lists.include.map(({ text }) => text));
  const clashes = (field) => lists[field].some(({ text }) => included.has(text));
  return lists.all_of.length === 0 || (clashes("also_any_of") && !clashes("all_of"));
}

/** The question goes in the fragment, which a browser sends to no server. */
export function toLink({ k, lists, pricing, snapshot, cluster, exact, prove }) {
  const fields = new URLSearchParams({ k, ...pricing });
  if (snapshot !== undefined) fields.set("snapshot", snapshot);
  if (cluster) fields.set("cluster", cluster);
  if (exact) fields.set("exact", "true");
  if (prove) fields.set("prove", "true");
  for (const field of FIELDS) {
    for (const { text, isPrefix, isWords } of unfolded(lists[field])) fields.append(field + (isWords ? WORDS : isPrefix ? PREFIX : ""), text);
  }
  // Last, so that a link that was cut short is noticed rather than read as another question.
  fields.set("v", "1");
  return `${location.origin}${location.pathname}#${fields}`;
}

/** Null if the link is damaged. */
export function fromLink(fields) {
  const isWhole = (name) => /^\d+$/.test(fields.get(name) ?? "") && Number.isSafeInteger(Number(fields.get(name)));
  if (fields.get("v") !== "1" || !isWhole("k") || (fields.has("snapshot") && !isWhole("snapshot"))) return null;
  const pricing = pricingOf((name) => fields.get(name));
  if (SUMS.some((name) => !Number.isFinite(pricing[name] ?? 0))) return null;
  const entries = (name, isPrefix) => fields.getAll(name).map((text) => ({ text, isPrefix }));
  const words = (field) => (["pool", "exclude"].includes(field) ? entries(field + WORDS, false).slice(0, 1) : []);
  const list = (field) => [...entries(field + PREFIX, true), ...words(field).map((entry) => ({ ...entry, isWords: true })), ...entries(field, false)];
  return {
    k: Number(fields.get("k")),
    snapshot: fields.has("snapshot") ? Number(fields.get("snapshot")) : undefined,
    cluster: fields.get("cluster") ?? undefined,
    pricing,
    exact: fields.has("exact"),
    prove: fields.has("prove"),
    lists: { ...Object.fromEntries(FIELDS.map((field) => [field, list(field)])), exclude: folded(list("exclude")) },
  };
}
