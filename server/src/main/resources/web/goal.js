// Searches for the cheapest or shortest plan that reaches a goal, by the same steps as the Java client's PlanLoops.
// A point is {question, answer}, and its question has no goal. Every reach is exact, since a search would favour high estimates.

import * as api from "./api.js";
import { toRequest } from "./question.js";
import { entriesOf } from "./selections.js";
import { count, number } from "./text.js";

/** The search for a budget ends within this factor, or after so many plans. */
const CLOSE = 1.005;
const MOST_PLANS = 20;
/** It also ends once this many times the question's own budget is too little. */
const HOPELESS = 1.1;
/** If the plan that ignores prices falls short, budgets of these many times its cost are tried. */
const TRIED_BUDGETS = [4, 1, 0.5, 0.25];
/** To tell whether more picks would reach a goal, `k` is raised this many times in each step. */
const MORE_PICKS = 10;
const MAX_K = 10_000;

const percentIn = (goal) => Number(/^(\d{1,3}(?:[.,]\d+)?) ?%$/.exec(goal)?.[1].replace(",", "."));

export const isGoal = (text) => /^[1-9]\d{0,14}$/.test(text) || (percentIn(text) > 0 && percentIn(text) <= 100);

const householdsOf = (goal, target) => (goal.endsWith("%") ? Math.max(1, Math.ceil(((target * percentIn(goal)) / 100).toPrecision(15))) : Number(goal));

/** The best point, or else the nearest, with a `note` that says which. */
export async function planGoal({ goal, ...asked }, signal) {
  const plan = async (question) => ({ question, answer: await api.plan(toRequest(question), signal) });
  const { answer } = await plan({ ...asked, exact: true });
  const widest = { question: { ...asked, exact: true, snapshot: answer.snapshot, cluster: answer.cluster }, answer };
  const target = answer.comparison.target_households;
  const wanted = householdsOf(goal, target);
  const unreached = (point, remedy) => ({
    ...point,
    note: `The goal of ${count(wanted, "household")} is out of reach. This is the best plan found, and it reaches ${number(point.answer.reach)}. Lower the goal, or ${remedy}.`,
  });
  if (wanted > target) return unreached(await filled(widest.question, widest, wanted, plan), "widen the target");
  const { budget = Infinity, ...pricing } = asked.pricing;
  const isPriced = pricing.impressions !== undefined;
  const free = { ...widest.question, pricing };
  // A plan leaves a margin for its cost, so a budget that it cannot meet the goal with may still pay for the plan that is found without one.
  let first = await filled(free, budget === Infinity || answer.reach >= wanted ? widest : await plan(free), wanted, plan);
  if (isPriced) first = await byWeighingPrices(free, first, wanted, plan);
  if (first.answer.reach < wanted) {
    const nearest = first.answer.reach <= answer.reach || first.answer.cost > budget ? widest : first;
    return unreached(nearest, (await morePicksReach(free, first, wanted, plan)) ? "allow more segments" : "widen the pool");
  }
  const best = await (isPriced ? cheapest : shortest)(widest.question, first, wanted, plan);
  if (!best) return unreached(widest, "raise the budget");
  return { ...best, note: `The goal is ${count(wanted, "household")}. No plan ${isPriced ? "that costs less" : "with fewer picks"} was found to reach it.` };
}

/** A plan that falls short with all its picks may still have all that the pool can reach. */
async function morePicksReach(question, { answer }, wanted, plan) {
  const { k } = question;
  if (answer.segments.length < k || answer.pool_exhausted || k === MAX_K) return false;
  const wider = { ...question, k: Math.min(MORE_PICKS * k, MAX_K) };
  const longer = await filled(wider, await plan(wider), wanted, plan);
  return longer.answer.reach >= wanted || morePicksReach(wider, longer, wanted, plan);
}

/** Nothing if the budget is less than the included segments cost. */
async function within(money, question, plan) {
  if (!(money > 0)) return undefined;
  return plan({ ...question, pricing: { ...question.pricing, budget: Number(money.toPrecision(5)) } }).catch((problem) => {
    if (problem.type !== "over-budget") throw problem;
  });
}

/** Only a plan with a budget weighs prices, which may lead it to picks that overlap less. */
async function byWeighingPrices(question, first, wanted, plan) {
  let best = first;
  for (const times of TRIED_BUDGETS) {
    if (best.answer.reach >= wanted) break;
    const point = await within(times * first.answer.cost, question, plan);
    if (point?.answer.reach > best.answer.reach) best = point;
  }
  return best;
}

/** The first picks that reach so many households, or else all. */
function idsOf({ segments }, households = Infinity) {
  const ids = [];
  for (let reach = 0; reach < households && ids.length < segments.length; ) {
    reach += segments[ids.length].gain;
    ids.push(segments[ids.length].id);
  }
  return ids;
}

/** A plan stops where more picks would add little, and a goal may need just those. */
async function filled(question, first, wanted, plan) {
  const { k, lists, pricing } = question;
  const asking = (most, changed) => plan({ ...question, k: most, lists: { ...lists, ...changed } });
  let point = first;
  while (point.answer.reach > 0 && point.answer.reach < wanted && point.answer.segments.length < k && pricing.budget === undefined) {
    const picks = idsOf(point.answer);
    const more = await asking(k - picks.length, { include: [], none_of: [...lists.none_of, ...entriesOf(picks)] });
    if (more.answer.reach === 0) break;
    picks.push(...idsOf(more.answer, wanted - point.answer.reach));
    point = await asking(picks.length, { include: entriesOf(picks) });
  }
  return point;
}

/** A shorter plan is nearly the start of a longer one, so the search begins there. */
async function shortest(question, first, wanted, plan) {
  let best = first;
  let tooFew = Math.max(0, question.lists.include.length - 1);
  for (let step = 1; best.answer.segments.length > tooFew + 1; ) {
    const k = Math.min(best.answer.segments.length - 1, Math.max(tooFew + step, idsOf(best.answer, wanted).length));
    const point = await plan({ ...question, k });
    if (point.answer.reach >= wanted) [best, step] = [point, 1];
    else [tooFew, step] = [k, 2 * step];
  }
  return best;
}

/** The cheapest first picks of a point that reach a goal. Under `lowest` billing, a later pick may lower the cost. */
function startOf(point, included, wanted) {
  const { segments } = point.answer;
  let picks = Math.min(segments.length, Math.max(included, idsOf(point.answer, wanted).length));
  for (let more = picks + 1; more <= segments.length; more++) if (segments[more - 1].cost < segments[picks - 1].cost) picks = more;
  return { point, picks, cost: segments[picks - 1].cost };
}

/** Bisects the budget geometrically. It gives nothing if the question's own pays for no plan found. */
async function cheapest(question, first, wanted, plan) {
  const limit = question.pricing.budget ?? Infinity;
  const included = question.lists.include.length;
  let best = startOf(first, included, wanted);
  let tooLittle = 0;
  for (let plans = 0; plans < MOST_PLANS && best.cost > CLOSE * tooLittle && tooLittle < HOPELESS * limit; plans++) {
    const guess = tooLittle > 0 ? Math.sqrt(tooLittle * best.cost) : best.cost * Math.min(0.5, wanted / best.point.answer.reach);
    const point = await within(guess, question, plan);
    if (point?.answer.reach >= wanted) best = startOf(point, included, wanted);
    else tooLittle = guess;
  }
  if (best.cost > limit) return undefined;
  const { point, picks } = best;
  if (picks === point.answer.segments.length && !(point.question.pricing.budget > limit)) return point;
  return plan({ ...question, k: picks, lists: { ...question.lists, include: entriesOf(idsOf(point.answer).slice(0, picks)) } });
}
