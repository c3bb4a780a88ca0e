// Shows a plan, and saves it as CSV or JSON.

import { indexCell, seedNote } from "./alike.js";
import * as api from "./api.js";
import { Chart } from "./chart.js";
import { lostNote } from "./saved.js";
import { idsIn } from "./selections.js";
import { byId, columnsHint, count, element, fill, fillList, money, number, price, printable, quoted, segmentCell } from "./text.js";

/** How far an estimate of the largest segments' reach may be off. The answer gives no bounds for it. */
const COMPARISON_ERROR = 0.02;
const LARGEST_BREAKDOWN = 1000;

let chart;
/** Aborts the breakdown of the plan that was shown last. */
let latestBreakdown = null;

function rowsOf(answer) {
  let reach = 0;
  return answer.segments.map((pick, index) => ({ ...pick, rank: index + 1, reach: (reach += pick.gain) }));
}

function isTooClose({ exact, reach_low: low, reach_high: high, comparison: { largest_reach: largest } }) {
  return !exact && low <= largest / (1 - COMPARISON_ERROR) && largest / (1 + COMPARISON_ERROR) <= high;
}

function lift(reach, largestReach, isExact) {
  const mark = isExact ? "" : "≈";
  if (largestReach === 0) return `${mark}+${number(reach)}`;
  const percent = (100 * (reach - largestReach)) / largestReach;
  if (Math.abs(percent) < 0.05) return "The same";
  return `${mark}${percent > 0 ? "+" : "−"}${number(Number(Math.abs(percent).toFixed(1)))}%`;
}

function tableRow(row, largestGain, mark, isPriced) {
  const gain = element("td", mark + number(row.gain), "gain");
  gain.style.setProperty("--bar", `${(100 * row.gain) / largestGain}%`);
  const tr = element("tr");
  tr.append(
    element("td", row.rank),
    segmentCell(row),
    ...(isPriced ? [element("td", row.cpm === undefined ? "" : price(row.cpm), "cpm")] : []),
    element("td", number(row.size), "size"),
    element("td", "…", "in-target"),
    gain,
    element("td", "…", "unique"),
    element("td", mark + number(row.reach)),
    ...(row.cost === undefined ? [] : [element("td", mark + money(row.cost), "cost")]),
    ...(row.index === undefined ? [] : [indexCell(row)]),
  );
  return tr;
}

export function showUnmatched(texts) {
  fill({ "unmatched-title": texts.length === 1 ? "1 entry matches no segment" : `${number(texts.length)} entries match no segment` });
  fill({ "unmatched-hint": columnsHint(texts) });
  fillList("unmatched-list", texts);
  byId("unmatched").hidden = texts.length === 0;
}

/** Fills in the table's columns that take a count of their own. The plan does not wait for them. */
async function showBreakdown({ segments, question, snapshot, cluster, exact }) {
  latestBreakdown?.abort();
  const { signal } = (latestBreakdown = new AbortController());
  const explain = (problem) => {
    fill({ "no-parts": `“In target” and “Unique” are not shown. ${printable(problem)}` });
    byId("no-parts").hidden = !problem;
  };
  if (segments.length > LARGEST_BREAKDOWN) return explain(`They are counted for up to ${number(LARGEST_BREAKDOWN)} segments.`);
  explain("");
  try {
    const counted = await api.count({ segments: segments.map(({ id }) => id), target: question.target, snapshot, cluster, exact, breakdown: true }, signal);
    if (signal.aborted) return;
    const mark = counted.exact ? "" : "≈";
    counted.segments.forEach((part, index) => {
      // The gain was estimated on another sample, and in truth lies between these two.
      const { gain } = counted.exact ? part : segments[index];
      const row = byId("picks").rows[index];
      row.querySelector(".in-target").textContent = mark + number(Math.max(gain, part.in_target));
      row.querySelector(".unique").textContent = mark + number(Math.min(gain, part.unique));
    });
  } catch (problem) {
    if (!signal.aborted) explain(`The count failed: ${problem.message}`);
  }
}

/** What is shown of a saved plan in place of its quality, which was of other data. */
function showOpened(answer, saved, isInForm) {
  const isUnclear = !(answer.exact && saved.exact) && answer.reach_low <= saved.reach_high && saved.reach_low <= answer.reach_high;
  const next = isInForm ? "Run the plan to pick anew." : "Its question has more lists than the form has boxes, so the form is as it was.";
  const retired = answer.retired.length > 0 ? " Left out, since they have no household now, or your token may not use them:" : "";
  const unpriced = saved.cost === undefined ? 0 : answer.segments.filter(({ cpm }) => cpm === undefined).length;
  const noCost = unpriced > 0 ? ` The cost is left out, since ${count(unpriced, "pick")} ${unpriced === 1 ? "has" : "have"} no price now.` : "";
  const { budget } = saved.question;
  const overBudget = answer.cost > budget ? ` They now cost ${answer.exact ? "" : "about "}${money(answer.cost - budget)} more than the budget of ${money(budget)}.` : "";
  fill({
    "plan-title": `${count(answer.segments.length, "segment")} from ${quoted(saved.name)}`,
    "opened-note": `These are the saved picks, counted again.${noCost}${overBudget} ${lostNote(answer.lost)} ${next}${retired}`,
    "lift-title": "Since it was saved",
    lift: isUnclear ? "Too close to tell" : lift(answer.reach, saved.reach, answer.exact && saved.exact),
    "lift-note": `It reached ${saved.exact ? "" : "about "}${number(saved.reach)}`,
  });
  byId("lift").classList.toggle("words", isUnclear);
  fillList("retired-list", answer.retired);
}

export const unpricedNote = ({ unpriced = 0 }) => (unpriced > 0 ? `Left out: ${count(unpriced, "segment")} with no price.` : "");

function showCost(answer, { budget }) {
  const { cost, cost_low: low, cost_high: high, exact } = answer;
  byId("plan").classList.toggle("priced", cost !== undefined);
  byId("unpriced").hidden = !answer.unpriced;
  fill({ "chart-title": cost === undefined ? "Reach as segments are added" : "Reach against cost", unpriced: unpricedNote(answer) });
  if (cost === undefined) return;
  const bounds = exact ? "Counted exactly" : `${money(low)} to ${money(high)}`;
  fill({ cost: (exact ? "" : "≈") + money(cost), "cost-note": budget === undefined ? bounds : `${bounds}, ${cost > budget ? "over the budget " : ""}of ${money(budget)}` });
}

export function showPlan(answer, { lists, saved, goal, pricing }, snapshotNote) {
  const { k } = answer.question;
  const rows = rowsOf(answer);
  const { target_households: target, largest_reach: largestReach, total_reach: total, total_reach_exact: isTotalExact } = answer.comparison;
  const about = answer.exact ? "" : "about ";
  const mark = answer.exact ? "" : "≈";
  const share = (100 * answer.reach) / Math.max(1, target);
  const hasBudget = answer.question.budget !== undefined;
  // A goal's plan has the budget that its search ended with.
  const within = !hasBudget ? "" : goal ? " at about this cost" : " within the budget";
  // Nothing is gained over a rival that could buy nothing.
  const hasNoRival = hasBudget && largestReach === 0;
  const verdict = hasNoRival ? "No comparison" : isTooClose(answer) ? "Too close to tell" : "";
  const why = answer.pool_exhausted ? ": the pool has no more" : hasBudget ? within : ": more would add under 0.5%";
  fill({
    "plan-title": count(rows.length, "segment") + (rows.length < k && !goal ? why : ""),
    reach: mark + number(answer.reach),
    "reach-note": answer.exact ? "Counted exactly" : `${number(answer.reach_low)} to ${number(answer.reach_high)}`,
    "share-reached": `${mark}${share.toFixed(1)}%`,
    "share-note": `of ${about}${count(target, "household")}`,
    "total-note": total === undefined ? "" : `The picks hold ${isTotalExact ? "" : "about "}${number(total)} in all`,
    "seed-note": (answer.seeds ?? []).map(seedNote).join(" "),
    "lift-title": hasBudget ? "Against the largest" : `Against the ${number(k)} largest`,
    lift: verdict || lift(answer.reach, largestReach, answer.exact),
    "lift-note": hasNoRival ? "They reach no one within the budget" : `They reach ${about}${number(largestReach)}`,
    floor: `These picks reach at least ${(100 * answer.quality_floor).toFixed(1)}% of what the best possible choice${within} would.`,
    proof: `${answer.proved ? "Proved" : "Tested, but not proved"}: they reach at least 95% as much as taking the best next ${hasBudget ? "buy" : "segment"}${within} at every step would.`,
    snapshot: answer.snapshot,
    "snapshot-note": snapshotNote,
    "band-note": answer.exact ? "" : "The band is the total’s 99.9% margin, scaled along the curve.",
  });
  byId("lift").classList.toggle("words", Boolean(verdict));
  byId("plan").classList.toggle("unrivalled", hasNoRival);
  byId("exact").setAttribute("aria-disabled", answer.exact);
  byId("prove").hidden = answer.proved || hasBudget || Boolean(goal && answer.cost !== undefined);
  showCost(answer, saved?.question ?? pricing);
  byId("estimated").hidden = answer.exact;
  const largestGain = Math.max(1, ...rows.map((row) => row.gain));
  const isPriced = rows.some((row) => row.cpm !== undefined);
  byId("cpm-heading").hidden = !isPriced;
  byId("index-heading").hidden = byId("seed-note").hidden = !answer.seeds;
  byId("picks").replaceChildren(...rows.map((row) => tableRow(row, largestGain, mark, isPriced)));
  byId("plan").classList.toggle("opened", Boolean(saved));
  byId("opened").hidden = !saved;
  if (saved) showOpened(answer, saved, Boolean(lists));
  chart ??= new Chart(byId("chart"));
  chart.show(answer, rows, saved || hasNoRival ? null : largestReach);
  showBreakdown(answer);
}

/** A spreadsheet runs `=1+1` and turns `007` into 7. After an apostrophe, both stay text. */
function cell(id) {
  const text = /^\p{L}/u.test(id) ? id : `'${id}`;
  return `"${printable(text).replaceAll('"', '""')}"`;
}

export function downloadPlan(answer) {
  const isDescribed = answer.segments.some(({ name, cpm }) => name !== undefined || cpm !== undefined);
  const isPriced = answer.cost !== undefined;
  const details = ({ name, cpm }) => (isDescribed ? [name && cell(name), cpm] : []);
  const shares = answer.seeds ? ["in_seed", "index", "index_low", "index_high"] : [];
  const lines = rowsOf(answer).map((row) => [row.rank, cell(row.id), row.size, row.gain, row.reach, answer.snapshot, !answer.exact, ...details(row), ...(isPriced ? [row.cost] : []), ...shares.map((field) => row[field])]);
  // Without the byte-order mark, Excel does not read the file as UTF-8.
  const csv = [`\ufeffrank,segment,size,gain,reach,snapshot,estimated${isDescribed ? ",name,cpm" : ""}${isPriced ? ",cost" : ""}${shares.map((field) => `,${field}`).join("")}`, ...lines, ""].join("\r\n");
  download(csv, "text/csv", `plan-snapshot-${answer.snapshot}.csv`);
}

/** A goal's plan is saved with the goal, as the command line writes it, and with the user's limits in place of the search's. */
export function savePlan(answer, { goal, k, lists, pricing }) {
  const sought = goal && { goal: goal.replace(",", ".").replace(" ", ""), question: { ...answer.question, k, include: idsIn(lists.include), budget: pricing.budget } };
  download(JSON.stringify({ ...answer, ...sought }), "application/json", `plan-snapshot-${answer.snapshot}.json`);
}

function download(text, type, name) {
  const href = URL.createObjectURL(new Blob([text], { type }));
  Object.assign(element("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
