// The reach curve, with its error band and a line for buying the largest segments instead. It runs
// along the cost if the plan is priced, and otherwise along the picks.

import { money, number } from "./text.js";

export const HEIGHT = 290;
const WHOLE_STEPS = [1, 2, 5].flatMap((digit) => Array.from({ length: 11 }, (_, power) => digit * 10 ** power))
  .sort((a, b) => a - b);
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 2, maximumSignificantDigits: 3, roundingPriority: "morePrecision" });
export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The legend shows the figures under the pointer, or else the whole plan's. */
const readout = (format) => (plot, value, series) => format(value ?? plot.data?.[series].at(-1) ?? 0);
const whole = readout((value) => number(Math.round(value)));

/** A cheaper pick can lower the cost so far. The curve then leaves out the steps that cost more and reach less. */
function risingInCost(points) {
  const kept = [];
  for (const point of points) {
    while (kept.length > 1 && kept.at(-1).cost > point.cost) kept.pop();
    kept.push(point);
  }
  return kept;
}

/** Reach, along money or else along the picks. */
export function axes(isPriced) {
  const axis = { stroke: colour("muted"), grid: { stroke: colour("line"), width: 1 }, ticks: { show: false } };
  const figures = { ...axis, values: (_, ticks) => ticks.map(compact.format) };
  return [isPriced ? figures : { ...axis, incrs: WHOLE_STEPS }, { ...figures, incrs: WHOLE_STEPS }];
}

export class Chart {
  #root;
  #plot;

  constructor(root) {
    this.#root = root;
    new ResizeObserver(() => {
      if (root.clientWidth > 0) this.#plot?.setSize({ width: root.clientWidth, height: HEIGHT });
    }).observe(root);
  }

  #options(isPriced) {
    const line = (label, stroke, more) => ({ label, stroke: colour(stroke), value: whole, points: { show: false }, ...more });
    return {
      width: this.#root.clientWidth,
      height: HEIGHT,
      pxAlign: false,
      cursor: { y: false },
      scales: { x: { time: false }, y: { range: (_, __, most) => [0, most * 1.06] } },
      axes: axes(isPriced),
      series: [
        isPriced ? { label: "Cost", value: readout(money) } : { label: "Segments", value: whole },
        line("Reach", "accent", { width: 2 }),
        line("Low", "band", { width: 1 }),
        line("High", "band", { width: 1 }),
        line("Largest segments", "rival", { width: 1.5, dash: [6, 5] }),
      ],
      bands: [{ series: [3, 2], fill: colour("band") }],
    };
  }

  /** The answer bounds only the total, so the band keeps the total's relative margin throughout. */
  show(answer, rows, largestReach) {
    const isPriced = answer.cost !== undefined;
    const steps = [{ rank: 0, reach: 0, cost: 0 }, ...rows];
    const points = isPriced ? risingInCost(steps) : steps;
    const curve = points.map((point) => point.reach);
    const scaledTo = (total) => curve.map((reach) => (reach * total) / Math.max(1, answer.reach));
    const data = [
      points.map((point) => (isPriced ? point.cost : point.rank)),
      curve,
      scaledTo(answer.reach_low),
      scaledTo(answer.reach_high),
      curve.map(() => largestReach),
    ];
    this.#plot?.destroy();
    this.#plot = new uPlot(this.#options(isPriced), data, this.#root);
    this.#plot.setLegend({ idx: null });
  }
}
