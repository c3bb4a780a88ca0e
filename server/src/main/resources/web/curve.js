// What each budget buys: plans for parts of a plan's budget on its snapshot, their chart, and their table.

import * as api from "./api.js";
import { axes, colour, HEIGHT } from "./chart.js";
import { toRequest } from "./question.js";
import { byId, element, money, number } from "./text.js";

const POINTS = 10;

let plot;
new ResizeObserver(([{ target }]) => {
  if (target.clientWidth > 0) plot?.setSize({ width: target.clientWidth, height: HEIGHT });
}).observe(byId("curve-chart"));

/** Each point is {question, answer}. A budget that “Must have” alone exceeds has none. */
export async function planCurve(last, signal) {
  const { budget: most } = last.question.pricing;
  const unit = most >= POINTS ? 100 : 1_000_000;
  const points = [];
  for (let part = 1; part < POINTS; part++) {
    const budget = Math.floor(Math.round(most * part * unit) / POINTS) / unit;
    const question = { ...last.question, scoped: last.answer.question, pricing: { ...last.question.pricing, budget } };
    try {
      if (budget > 0) points.push({ question, answer: await api.plan(toRequest(question), signal) });
    } catch (problem) {
      if (problem.type !== "over-budget") throw problem;
    }
  }
  return [...points, last];
}

const budgetOf = ({ question }) => question.pricing.budget;

function tableRow(point, isShown, open) {
  const { exact, cost, reach, segments } = point.answer;
  const mark = exact ? "" : "≈";
  const button = Object.assign(element("button", money(budgetOf(point)), "quiet"), { type: "button", onclick: () => open(point) });
  const head = Object.assign(element("th"), { scope: "row" });
  head.append(button);
  const tr = Object.assign(element("tr"), { ariaCurrent: isShown });
  tr.append(head, element("td", mark + money(cost)), element("td", mark + number(reach)), element("td", number(segments.length)));
  return tr;
}

/** Shows the points, or if they are null the button that plans them. A click on one is passed to `open`. */
export function showCurve(points, shown, open) {
  byId("curve").hidden = shown.question.pricing?.budget === undefined || Boolean(shown.question.saved);
  byId("plan-curve").hidden = Boolean(points);
  byId("curve-points").hidden = !points;
  plot?.destroy();
  plot = undefined;
  if (!points) return;
  const hadFocus = byId("curve-rows").contains(document.activeElement);
  byId("curve-rows").replaceChildren(...points.map((point) => tableRow(point, budgetOf(point) === budgetOf(shown), open)));
  if (hadFocus) byId("curve-rows").querySelector("[aria-current=true] button").focus();
  const options = {
    width: byId("curve-chart").clientWidth,
    height: HEIGHT,
    legend: { show: false },
    cursor: { y: false, drag: { x: false } },
    scales: { x: { time: false, range: (_, __, most) => [0, most] }, y: { range: (_, __, most) => [0, Math.max(1, most * 1.06)] } },
    axes: axes(true),
    series: [{}, { stroke: colour("accent"), width: 2, points: { show: true, size: 9 } }],
  };
  plot = new uPlot(options, [points.map(budgetOf), points.map(({ answer }) => answer.reach)], byId("curve-chart"));
  plot.over.addEventListener("click", ({ clientX }) => open(points[plot.posToIdx(clientX - plot.over.getBoundingClientRect().left)]));
}
