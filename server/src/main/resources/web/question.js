// A question is {k, lists, pricing, limits, goal?, snapshot?, cluster?, exact?, prove?, scoped?}. `lists` maps each field to its entries, and
// an entry is {text, isPrefix, isWords?, within?}. `pricing` has the request's fields of money, and `limits` its seed's.
// `scoped` is the question of an earlier answer, whose selections are within its token's prefixes and take the place of the lists'.
// This file turns one into a request, and into a link and back.

import { entriesOf, fromSelections, idsIn, toSelections } from "./selections.js";

const SELECTIONS = ["pool", "exclude"];
const ID_LISTS = ["include", "all_of", "any_of", "also_any_of", "none_of", "like"];
export const SUMS = ["budget", "impressions", "max_cpm"];
export const LIMITS = ["min_index", "min_overlap"];
const PREFIX = "_prefix";
const WORDS = "_words";
const OR = "_or";
/** A proof can take far longer than a plan, and Cancel ends it sooner. */
const PROOF_TIMEOUT_MS = 300_000;

const numbersOf = (names, valueOf) => Object.fromEntries(names.filter((name) => (valueOf(name) ?? "") !== "").map((name) => [name, Number(valueOf(name))]));

export const limitsOf = (valueOf) => numbersOf(LIMITS, valueOf);

/** The fields of money that some values give. The usual billing is left out, and so is any without impressions. */
export function pricingOf(valueOf) {
  const pricing = numbersOf(SUMS, valueOf);
  return "impressions" in pricing && valueOf("billing") === "lowest" ? { ...pricing, billing: "lowest" } : pricing;
}

export function toRequest({ k, lists, pricing, limits, snapshot, cluster, exact, prove, scoped }) {
  const texts = (field) => idsIn(lists[field]);
  // A gateway of 0.8.0 takes no list.
  const selection = (field, seed) => {
    const parts = toSelections(lists[field], field === "pool").map((part) => ({ ...part, ...seed }));
    return parts.length === 1 ? parts[0] : parts;
  };
  const seed = lists.like.length > 0 ? { like: { all_of: texts("like") }, ...limits } : undefined;
  const { candidates, exclude } = scoped ?? { candidates: lists.pool.length > 0 || seed ? selection("pool", seed) : undefined, exclude: selection("exclude") };
  const alternatives = lists.also_any_of.length > 0 ? [texts("also_any_of")] : [];
  return {
    k,
    candidates,
    exclude,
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

/** With a seed, such a selection stands for all segments. */
const namesNothing = ({ prefixes, segments, words }) => !prefixes && !segments && !words;

/** The question that a request asks, or null if it has more lists than the form has boxes. */
export function fromRequest({ k, candidates, exclude, include, target: { all_of = [], any_of, none_of } = {}, ...others }) {
  const inner = all_of.filter(Array.isArray);
  const alternatives = any_of || inner.length < 2 ? [any_of, ...inner] : inner;
  const seeds = [candidates ?? {}].flat().map(({ like, min_index, min_overlap }) => ({ like, min_index, min_overlap }));
  const { all_of: seed = [], ...beyond } = seeds[0].like ?? {};
  const seedFits = new Set(seeds.map((each) => JSON.stringify(each))).size === 1 && Object.keys(beyond).length === 0 && !seed.some(Array.isArray);
  if (alternatives.length > 2 || !seedFits) return null;
  const lists = {
    pool: [candidates ?? []].flat().some(namesNothing) ? [] : fromSelections(candidates, true),
    exclude: fromSelections(exclude, false),
    include: entriesOf(include),
    all_of: entriesOf(all_of.filter((item) => !Array.isArray(item))),
    any_of: entriesOf(alternatives[0]),
    also_any_of: entriesOf(alternatives[1]),
    none_of: entriesOf(none_of),
    like: entriesOf(seed),
  };
  return { k, lists, pricing: pricingOf((name) => others[name]), limits: limitsOf((name) => seeds[0][name]) };
}

/** A user's text in quotes, which is left alone, or else a field of the request with its index. */
const REQUEST_FIELD =
  /"[^"]*"|\b(?:(candidates|exclude)(?:(?:\[\d+])?\.(?:prefixes|segments|words)|(?= holds ))|target\.(\w+_of)|^(include)|(k)(?= is | must ))\b(?:\[(\d+)](?:\[\d+])?)?/g;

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
export function toLink({ k, lists, pricing, limits, goal, snapshot, cluster, exact, prove }) {
  const fields = new URLSearchParams({ k, ...pricing, ...limits });
  if (snapshot !== undefined) fields.set("snapshot", snapshot);
  if (goal) fields.set("goal", goal);
  if (cluster) fields.set("cluster", cluster);
  if (exact) fields.set("exact", "true");
  if (prove) fields.set("prove", "true");
  for (const field of SELECTIONS) {
    const [{ prefixes, words, segments }, ...others] = toSelections(lists[field], field === "pool");
    prefixes.forEach((text) => fields.append(field + PREFIX, text));
    if (words) fields.append(field + WORDS, words);
    segments.forEach((text) => fields.append(field, text));
    others.forEach((other) => fields.append(field + OR, JSON.stringify([other.words, ...other.prefixes])));
  }
  for (const field of ID_LISTS) idsIn(lists[field]).forEach((text) => fields.append(field, text));
  // Last, so that a link that was cut short is noticed rather than read as another question.
  // The page of 0.8.0 would pass over further selections, a seed and a goal, but refuses another version.
  fields.set("v", goal || fields.has("like") || SELECTIONS.some((field) => fields.has(field + OR)) ? "2" : "1");
  return `${location.origin}${location.pathname}#${fields}`;
}

/** The texts in a list of JSON, or null if it is none. */
function textsIn(json) {
  try {
    const texts = JSON.parse(json);
    return texts.length > 0 && texts.every((text) => typeof text === "string") ? texts : null;
  } catch {
    return null;
  }
}

/** The entries of “Pool” or “Never pick” in a link, or null if they are damaged. */
function linkedEntries(fields, field) {
  const others = fields.getAll(field + OR).map(textsIn);
  if (others.includes(null)) return null;
  const prefixes = fields.getAll(field + PREFIX);
  const first = fields.has(field + WORDS) ? fields.getAll(field + WORDS).map((words) => ({ prefixes, words })) : [{ prefixes }];
  return fromSelections([...first, ...others.map(([words, ...prefixes]) => ({ prefixes, words })), { segments: fields.getAll(field) }], field === "pool");
}

/** Null if the link is damaged. */
export function fromLink(fields) {
  const isWhole = (name) => /^\d+$/.test(fields.get(name) ?? "") && Number.isSafeInteger(Number(fields.get(name)));
  if (!["1", "2"].includes(fields.get("v")) || !isWhole("k") || (fields.has("snapshot") && !isWhole("snapshot"))) return null;
  const pricing = pricingOf((name) => fields.get(name));
  const limits = limitsOf((name) => fields.get(name));
  if (SUMS.some((name) => !Number.isFinite(pricing[name] ?? 0)) || !Object.values(limits).every(Number.isFinite)) return null;
  const [pool, exclude] = SELECTIONS.map((field) => linkedEntries(fields, field));
  if (!pool || !exclude || ID_LISTS.some((field) => fields.has(field + PREFIX) || fields.has(field + WORDS))) return null;
  return {
    k: Number(fields.get("k")),
    snapshot: fields.has("snapshot") ? Number(fields.get("snapshot")) : undefined,
    cluster: fields.get("cluster") ?? undefined,
    pricing,
    limits,
    goal: fields.get("goal") || undefined,
    exact: fields.has("exact"),
    prove: fields.has("prove"),
    lists: { pool, exclude, ...Object.fromEntries(ID_LISTS.map((field) => [field, entriesOf(fields.getAll(field))])) },
  };
}
