// A saved plan is a plan's answer, with its `question`. This file reads one, counts it again, and compares two.

import * as api from "./api.js";
import { byId, count, element, fill, fillList, money, number, printable, quoted } from "./text.js";

/** A little more than the longest request, which an answer quotes. */
const LARGEST_FILE = 80 * 2 ** 20;

const picksOf = (plan) => plan.segments.map(({ id }) => id);

/** The plan with its file's `name`, or null if the file holds none. */
export async function readPlan(file) {
  try {
    const plan = file.size <= LARGEST_FILE && JSON.parse(await file.text());
    const isWhole = [plan.question.k, plan.reach, plan.snapshot].every(Number.isInteger) && picksOf(plan).every((id) => typeof id === "string");
    return isWhole ? { ...plan, name: file.name } : null;
  } catch {
    return null;
  }
}

/**
 * A plan of just the saved picks, in their order. Its `retired` are those that no longer have a household.
 * `fields` may pin it, or make it exact. A priced plan gets its cost, unless a pick has lost its price.
 */
export async function replay(saved, fields, signal) {
  const unknown = await api.unknownAmong(picksOf(saved), { snapshot: fields.snapshot, cluster: fields.cluster });
  const include = picksOf(saved).filter((id) => !unknown.has(id));
  const retired = [...unknown.keys()];
  if (include.length === 0) return { ...saved, segments: [], unmatched: [], retired, isForbidden: [...unknown.values()].includes("forbidden") };
  const request = { k: include.length, include, candidates: { segments: include }, target: saved.question.target, compare: true };
  return { ...(await pricedAs(saved, (pricing) => api.plan({ ...request, ...pricing, ...fields }, signal))), retired };
}

/** Asks with a plan's pricing, or with none if a pick has lost its price. */
const pricedAs = ({ question: { impressions, billing } }, ask) =>
  ask({ impressions, billing }).catch((problem) => (problem.type === "unpriced-segments" ? ask() : Promise.reject(problem)));

/** The households in every one of some targets. */
function intersection(...targets) {
  const allOf = targets.flatMap(({ all_of = [], any_of = [] } = {}) => [...all_of, ...(any_of.length > 0 ? [any_of] : [])]);
  const distinct = (items) => [...new Map(items.map((item) => [JSON.stringify(item), item])).values()];
  return { all_of: distinct(allOf), none_of: distinct(targets.flatMap((target) => target?.none_of ?? [])) };
}

/** Counts two plans on the newest data, each in its own target, and the households that they share. */
export async function overlap(plans, exact, signal) {
  const recount = (plan, more) => api.count({ segments: picksOf(plan), target: plan.question.target, skip_unknown: true, exact, ...more }, signal);
  const first = await pricedAs(plans[0], (pricing) => recount(plans[0], pricing));
  const pin = { snapshot: first.snapshot, cluster: first.cluster };
  const second = await pricedAs(plans[1], (pricing) => recount(plans[1], { ...pricing, ...pin }));
  const isExact = first.exact && second.exact;
  let both = Math.min(first.reach, second.reach);
  if (both > 0) {
    const retired = new Set(second.unmatched);
    const target = intersection(...plans.map((plan) => plan.question.target), { any_of: picksOf(plans[1]).filter((id) => !retired.has(id)) });
    both = Math.min(both, (await recount(plans[0], { ...pin, target, exact: isExact })).reach);
  }
  return { first, second, both, isExact };
}

export function showOverlap([plan, other], { first, second, both, isExact }) {
  const retired = new Set([...first.unmatched, ...second.unmatched]);
  const [ours, theirs] = [plan, other].map((each) => new Set(picksOf(each).filter((id) => !retired.has(id))));
  const shared = [...ours].filter((id) => theirs.has(id)).length;
  const isPriced = first.cost !== undefined || second.cost !== undefined;
  const mark = isExact ? "" : "≈";
  byId("overlap-cost").hidden = !isPriced;
  const row = ([title, picks, households, cost]) => {
    const tr = element("tr");
    tr.append(Object.assign(element("th", title), { scope: "row" }), element("td", number(picks)), element("td", mark + number(households)));
    if (isPriced) tr.append(element("td", cost === undefined ? "" : mark + money(cost)));
    return tr;
  };
  const rows = [
    ["This plan", ours.size, first.reach, first.cost],
    [printable(other.name), theirs.size, second.reach, second.cost],
    ["In both", shared, both],
    ["Only in this plan", ours.size - shared, first.reach - both],
    [`Only in ${printable(other.name)}`, theirs.size - shared, second.reach - both],
  ];
  byId("overlap-rows").replaceChildren(...rows.map(row));
  fillList("overlap-retired", [...retired]);
  fill({
    "overlap-title": `Compared with ${quoted(other.name)}`,
    "overlap-note": `Both are counted on snapshot ${first.snapshot}, each in its own target.${retired.size > 0 ? ` That leaves out ${count(retired.size, "pick")} with no household now:` : ""}`,
  });
  byId("overlap").hidden = false;
}
