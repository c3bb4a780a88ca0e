// Shows how much segments are like a seed: in a plan's table, and in a list of their own.

import { byId, count, element, fill, number, price, printable, quoted, segmentCell } from "./text.js";

const figure = (index) => index.toLocaleString("en-US", { minimumFractionDigits: 2, maximumFractionDigits: 2 });

export function indexCell({ index, index_low: low, index_high: high }) {
  const td = element("td", (low === undefined ? "" : "≈") + figure(index), "index");
  if (low !== undefined) td.append(element("span", `${figure(low)} to ${figure(high)}`, "hint"));
  return td;
}

export function seedNote({ households, exact, sampled_households: sampled, min_overlap: least }) {
  const estimated = exact ? "" : ` The indexes are estimated from ${number(sampled)} of them, with 99.9% bounds.`;
  return `The seed has ${count(households, "household")}, and a segment like it holds at least ${number(least)}.${estimated}`;
}

/** Lists the answer to a search with a seed. */
export function showAlike(id, { matches, segments, seed }) {
  const first = matches > segments.length ? `These ${number(segments.length)} have the highest index. ` : "";
  fill({ "alike-title": `${count(matches, "segment")} like ${quoted(id)}`, "alike-note": printable(first + seedNote(seed)) });
  const row = (segment, place) => {
    const tr = element("tr");
    tr.append(
      element("td", place + 1),
      segmentCell(segment),
      element("td", segment.cpm === undefined ? "" : price(segment.cpm), "cpm"),
      element("td", number(segment.size)),
      element("td", (seed.exact ? "" : "≈") + number(segment.in_seed)),
      indexCell(segment),
    );
    return tr;
  };
  byId("alike-rows").replaceChildren(...segments.map(row));
}
