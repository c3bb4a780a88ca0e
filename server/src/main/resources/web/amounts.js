// Reads the boxes that take numbers. They are text boxes, since a number box drops the characters that it dislikes.

import { byId, number, quoted } from "./text.js";

const WHOLE = /^\d+$/;
const DECIMAL_POINT = /^(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
/** No comma here can separate thousands. Some phones offer no point. */
const DECIMAL_COMMA = /^(\d*,\d\d?|0,\d+)$/;
/** A budget of 2.500 is 2,500 in much of the world. */
const MAY_BE_THOUSANDS = /^[1-9]\d{0,2}\.\d{3}$/;

const hasTwoReadings = (id, text) => id === "budget" && MAY_BE_THOUSANDS.test(text);

/** Puts a number in a box, or empties it. A fourth decimal keeps three from reading as thousands. */
export function fillAmount(id, amount) {
  const text = String(amount ?? "");
  byId(id).value = hasTwoReadings(id, text) ? `${text}0` : text;
}

/** A box's number. It is undefined if the box is empty, and NaN if its text has no reading, or two. */
export function amountIn(id) {
  const { value, dataset: { most } } = byId(id);
  const text = value.trim();
  if (text === "") return undefined;
  const amount = Number(text.replace(",", "."));
  if (most) return WHOLE.test(text) && amount >= 1 && amount <= Number(most) ? amount : NaN;
  if (hasTwoReadings(id, text)) return NaN;
  return (DECIMAL_POINT.test(text) || DECIMAL_COMMA.test(text)) && Number.isFinite(amount) ? amount : NaN;
}

/** Has the browser refuse the form while a box cannot be read. */
export function checkAmount(id) {
  const box = byId(id);
  const { most } = box.dataset;
  const wanted = most ? `a whole number from 1 to ${number(Number(most))}, in digits alone` : "an amount such as 1500 or 0.75, with no unit or thousands separator";
  const amount = amountIn(id);
  const isBlank = box.required && box.value !== "" && amount === undefined;
  box.setCustomValidity(isBlank || Number.isNaN(amount) ? `In place of ${quoted(box.value)}, type ${wanted}.` : "");
}
