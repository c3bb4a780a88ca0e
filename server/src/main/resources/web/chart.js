// The reach curve, with its error band and a line for buying the largest segments instead.

import { number } from "./text.js";

const HEIGHT = 290;
const WHOLE_STEPS = [1, 2, 5].flatMap((digit) => Array.from({ length: 11 }, (_, power) => digit * 10 ** power))
  .sort((a, b) => a - b);
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 2 });
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** The legend shows the figures under the pointer, or else the whole plan's. */
const readout = (plot, value, series) => number(Math.round(value ?? plot.data?.[series].at(-1) ?? 0));

export class Chart {
  #plot;

  constructor(root) {
    const axis = { stroke: colour("muted"), grid: { stroke: colour("line"), width: 1 }, ticks: { show: false }, incrs: WHOLE_STEPS };
    const line = (label, stroke, more) => ({ label, stroke: colour(stroke), value: readout, points: { show: false }, ...more });
    const options = {
      width: 600,
      height: HEIGHT,
      pxAlign: false,
      cursor: { y: false },
      scales: { x: { time: false }, y: { range: (_, __, most) => [0, most * 1.06] } },
      axes: [axis, { ...axis, values: (_, ticks) => ticks.map(compact.format) }],
      series: [
        { label: "Segments", value: readout },
        line("Reach", "accent", { width: 2 }),
        line("Low", "band", { width: 1 }),
        line("High", "band", { width: 1 }),
        line("Largest segments", "rival", { width: 1.5, dash: [6, 5] }),
      ],
      bands: [{ series: [3, 2], fill: colour("band") }],
    };
    this.#plot = new uPlot(options, [[], [], [], [], []], root);
    new ResizeObserver(() => {
      if (root.clientWidth > 0) this.#plot.setSize({ width: root.clientWidth, height: HEIGHT });
    }).observe(root);
  }

  /** The answer bounds only the total, so the band keeps the total's relative margin throughout. */
  show(answer, rows, largestReach) {
    const curve = [0, ...rows.map((row) => row.reach)];
    const scaledTo = (total) => curve.map((reach) => (reach * total) / Math.max(1, answer.reach));
    this.#plot.setData([
      curve.map((_, picks) => picks),
      curve,
      scaledTo(answer.reach_low),
      scaledTo(answer.reach_high),
      curve.map(() => largestReach),
    ]);
    this.#plot.setLegend({ idx: null });
  }
}
