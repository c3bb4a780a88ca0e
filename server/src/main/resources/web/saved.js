// A saved plan is a plan's answer, with its `question` and any `goal`. This file reads one, counts it again, and compares two.

import * as api from "./api.js";
import { isGoal } from "./goal.js";
import { byId, count, element, fill, fillList, money, number, printable, quoted } from "./text.js";

/** A little more than the longest request, which an answer quotes. */
const LARGEST_FILE = 80 * 2 ** 20;
const LOST_SHOWN = 5;

const picksOf = (plan) => plan.segments.map(({ id }) => id);

/** The plan with its file's `name`, or null if the file holds none. */
export async function readPlan(file) {
  try {
    const plan = file.size <= LARGEST_FILE && JSON.parse(await file.text());
    const isWhole = [plan.question.k, plan.reach, plan.snapshot].every(Number.isInteger) && picksOf(plan).every((id) => typeof id === "string");
    return isWhole && (plan.goal === undefined || (typeof plan.goal === "string" && isGoal(plan.goal))) ? { ...plan, name: file.name } : null;
  } catch {
    return null;
  }
}

/**
 * A saved target without the segments that are `lost`, since they no longer have a household. It holds the same households.
 * The `target` is null if that leaves none.
 */
async function standingTarget({ all_of = [], any_of = [], none_of = [] } = {}, pin) {
  const unknown = await api.unknownAmong([...new Set([all_of, any_of, none_of].flat(2))], pin);
  const isLost = (id) => unknown.get(id) === "unknown";
  const left = (ids) => [ids].flat().filter((id) => !isLost(id));
  const isEmpty = [...all_of, ...(any_of.length > 0 ? [any_of] : [])].some((ids) => left(ids).length === 0);
  const target = { all_of: all_of.map((item) => (Array.isArray(item) ? left(item) : item)), any_of: left(any_of), none_of: left(none_of) };
  return { target: isEmpty ? null : target, lost: [...unknown.keys()].filter(isLost) };
}

/** A sentence about the segments that a target has lost, if any. */
export function lostNote(lost) {
  const more = lost.length > LOST_SHOWN ? ` and ${number(lost.length - LOST_SHOWN)} more` : "";
  return lost.length > 0 ? `The target names ${lost.slice(0, LOST_SHOWN).map(quoted).join(", ")}${more}, which no household is in now.` : "";
}

/**
 * A plan of just the saved picks, in their order. Its `retired` are those that no longer have a household, and `lost` such
 * segments of its target. `fields` may pin it, or make it exact. A priced plan gets its cost, unless a pick has lost its price.
 */
export async function replay(saved, fields, signal) {
  const pin = { snapshot: fields.snapshot, cluster: fields.cluster };
  const [unknown, { target, lost }] = await Promise.all([api.unknownAmong(picksOf(saved), pin), standingTarget(saved.question.target, pin)]);
  const include = picksOf(saved).filter((id) => !unknown.has(id));
  const retired = [...unknown.keys()];
  if (include.length === 0 || !target) {
    const isForbidden = include.length === 0 && [...unknown.values()].includes("forbidden");
    return { ...saved, segments: [], unmatched: [], retired, lost, isForbidden, hasNoTarget: !target };
  }
  const request = { k: include.length, include, candidates: { segments: include }, target, compare: true };
  return { ...(await pricedAs(saved, (pricing) => api.plan({ ...request, ...pricing, ...fields }, signal))), retired, lost };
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

/**
 * Counts the shown plan and a saved one, each in its own target, and the households that they share. That is on the shown plan's
 * snapshot, unless it has expired or the saved plan is newer.
 */
export async function overlap(plans, signal) {
  const [{ snapshot, cluster }, saved] = plans;
  const onNewest = async () => overlapAt(await api.newest(signal), plans, signal);
  if (saved.snapshot > snapshot) return onNewest();
  return overlapAt({ snapshot, cluster }, plans, signal).catch((problem) => (problem.status === 410 ? onNewest() : Promise.reject(problem)));
}

function picksLeft(plan, { unmatched }) {
  const retired = new Set(unmatched);
  return picksOf(plan).filter((id) => !retired.has(id));
}

async function overlapAt(pin, [shown, saved], signal) {
  const recount = (plan, more) => api.count({ segments: picksOf(plan), skip_unknown: true, exact: shown.exact, ...pin, ...more }, signal);
  const counted = async (plan) => {
    const { target, lost } = await standingTarget(plan.question.target, pin);
    const answer = target ? await pricedAs(plan, (pricing) => recount(plan, { ...pricing, target })) : { reach: 0, exact: true, unmatched: [] };
    return { ...answer, target, lost };
  };
  const [again, other] = await Promise.all([counted(shown), counted(saved)]);
  // On the same data, a second estimate would only contradict the headline.
  const headline = pin.snapshot === shown.snapshot && !again.exact ? { reach: shown.reach, cost: shown.cost } : {};
  const first = { ...again, ...headline, lost: [...again.lost, ...(shown.lost ?? [])] };
  const isSame = JSON.stringify([picksLeft(shown, again), again.target]) === JSON.stringify([picksLeft(saved, other), other.target]);
  const second = isSame ? { ...other, reach: first.reach, cost: other.cost === again.cost ? first.cost : other.cost } : other;
  const isExact = first.exact && second.exact;
  let both = Math.min(first.reach, second.reach);
  if (both > 0 && !isSame) {
    const target = intersection(first.target, second.target, { any_of: picksLeft(saved, second) });
    both = Math.min(both, (await recount(shown, { target, exact: isExact })).reach);
  }
  return { first, second, both, isExact, snapshot: pin.snapshot };
}

export function showOverlap([plan, other], { first, second, both, isExact, snapshot }) {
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
    [snapshot === plan.snapshot ? "This plan" : "This plan, on newer data", ours.size, first.reach, first.cost],
    [printable(other.name), theirs.size, second.reach, second.cost],
    ["In both", shared, both],
    ["Only in this plan", ours.size - shared, first.reach - both],
    [`Only in ${printable(other.name)}`, theirs.size - shared, second.reach - both],
  ];
  byId("overlap-rows").replaceChildren(...rows.map(row));
  fillList("overlap-retired", [...retired]);
  fill({
    "overlap-title": `Compared with ${quoted(other.name)}`,
    "overlap-note": `Both are counted on snapshot ${snapshot}, each in its own target. ${lostNote([...new Set([...first.lost, ...second.lost])])}${retired.size > 0 ? ` That leaves out ${count(retired.size, "pick")} with no household now:` : ""}`,
  });
  byId("overlap").hidden = false;
}
