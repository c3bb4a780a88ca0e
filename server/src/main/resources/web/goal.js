// Searches for the cheapest or shortest plan that reaches a goal, by the same steps as the Java client's PlanLoops.
// A point is {question, answer}, and its question has no goal. Every reach is exact, since a search would favour high estimates.

import * as api from "./api.js";
import { toRequest } from "./question.js";
import { entriesOf } from "./selections.js";
import { count, number } from "./text.js";

/** The search for a budget ends within this factor, or after so many plans. */
const CLOSE = 1.005;
const MOST_PLANS = 20;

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
  const first = await filled(widest, wanted, plan);
  if (first.answer.reach < wanted) return { ...first, note: unreached(first, widest.question, wanted, target) };
  const isPriced = asked.pricing.impressions !== undefined;
  const best = await (isPriced ? cheapest : shortest)(widest.question, first, wanted, plan);
  return { ...best, note: `The goal is ${count(wanted, "household")}. No plan ${isPriced ? "that costs less" : "with fewer picks"} was found to reach it.` };
}

function unreached({ answer }, { k, pricing }, wanted, target) {
  const ofMoney = pricing.budget === undefined || answer.pool_exhausted ? "widen the pool" : "raise the budget";
  const remedy = wanted > target ? "widen the target" : answer.segments.length === k ? "allow more segments" : ofMoney;
  return `The goal of ${count(wanted, "household")} is out of reach. This is the best plan found, and it reaches ${number(answer.reach)}. Lower the goal, or ${remedy}.`;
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
async function filled(widest, wanted, plan) {
  const { k, lists, pricing } = widest.question;
  const asking = (most, changed) => plan({ ...widest.question, k: most, lists: { ...lists, ...changed } });
  let point = widest;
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

/** Bisects the budget geometrically. */
async function cheapest(question, first, wanted, plan) {
  let best = first;
  let tooLittle = 0;
  for (let plans = 0; plans < MOST_PLANS && best.answer.cost > CLOSE * tooLittle; plans++) {
    const { cost, reach } = best.answer;
    const guess = tooLittle > 0 ? Math.sqrt(tooLittle * cost) : cost * Math.min(0.5, wanted / reach);
    const point = await plan({ ...question, pricing: { ...question.pricing, budget: Number(guess.toPrecision(5)) } }).catch((problem) => {
      if (problem.type !== "over-budget") throw problem;
    });
    if (point?.answer.reach >= wanted) best = point;
    else tooLittle = guess;
  }
  return best;
}
