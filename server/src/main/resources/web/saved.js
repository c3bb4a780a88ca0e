// A saved plan is a plan's answer, with its `question`. This file reads one, counts it again, and compares two.

import * as api from "./api.js";
import { byId, count, element, fill, number, printable, quoted } from "./text.js";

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
  const unknown = await api.unknownAmong(picksOf(saved));
  const include = picksOf(saved).filter((id) => !unknown.has(id));
  if (include.length === 0) return { ...saved, segments: [], unmatched: [], retired: [...unknown] };
  const request = { k: include.length, include, candidates: { segments: include }, target: saved.question.target, compare: true };
  const { impressions, billing } = saved.question;
  const plan = (pricing) => api.plan({ ...request, ...pricing, ...fields }, signal);
  const answer = await plan({ impressions, billing }).catch((problem) => (problem.type === "unpriced-segments" ? plan() : Promise.reject(problem)));
  return { ...answer, retired: [...unknown] };
}

/** The households in every one of some targets. */
function intersection(...targets) {
  const allOf = targets.flatMap(({ all_of = [], any_of = [] } = {}) => [...all_of, ...(any_of.length > 0 ? [any_of] : [])]);
  const distinct = (items) => [...new Map(items.map((item) => [JSON.stringify(item), item])).values()];
  return { all_of: distinct(allOf), none_of: distinct(targets.flatMap((target) => target?.none_of ?? [])) };
}

/** Counts two plans on the newest data, each in its own target, and the households that they share. */
export async function overlap(plans, exact, signal) {
  const recount = (plan, more) => api.count({ segments: picksOf(plan), target: plan.question.target, skip_unknown: true, exact, ...more }, signal);
  const first = await recount(plans[0]);
  const pin = { snapshot: first.snapshot, cluster: first.cluster };
  const second = await recount(plans[1], pin);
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
  const theirs = new Set(picksOf(other));
  const shared = picksOf(plan).filter((id) => theirs.has(id)).length;
  const row = ([title, picks, households]) => {
    const tr = element("tr");
    tr.append(Object.assign(element("th", title), { scope: "row" }), element("td", number(picks)), element("td", (isExact ? "" : "≈") + number(households)));
    return tr;
  };
  const rows = [
    ["This plan", plan.segments.length, first.reach],
    [printable(other.name), theirs.size, second.reach],
    ["In both", shared, both],
    ["Only in this plan", plan.segments.length - shared, first.reach - both],
    [`Only in ${printable(other.name)}`, theirs.size - shared, second.reach - both],
  ];
  byId("overlap-rows").replaceChildren(...rows.map(row));
  const retired = second.unmatched.length;
  fill({
    "overlap-title": `Compared with ${quoted(other.name)}`,
    "overlap-note": `Both are counted on snapshot ${first.snapshot}, each in its own target.${retired > 0 ? ` No household is now in ${count(retired, "segment")} of the saved plan.` : ""}`,
  });
  byId("overlap").hidden = false;
}
