// Decides what text means that was typed or pasted, and not chosen from the suggestions.
// An entry that only the gateway can decide has a `doubt`: {text, mayBePrefix, otherwise}.

import { matchedAmong, unknownAmong } from "./api.js";

/** A line of a pasted list that ends like this may be a prefix. Any other is an ID. */
const ENDS_AS_A_PREFIX = /[/:_.|-]$/;

const id = (text) => ({ text, isPrefix: false });
const prefix = (text) => ({ text, isPrefix: true });

/** Without the quotes of CSV, and the apostrophe with which a plan's download keeps an ID text. */
const bare = (text) => text.replace(/^"(.+)"$/s, (_, inner) => inner.replaceAll('""', '"')).replace(/^'(?=\P{L})/u, "");

function entry(text, mayBePrefix, otherwise) {
  const plain = id(text.trim());
  const copied = bare(plain.text);
  if (copied !== plain.text) return { ...plain, doubt: { text, mayBePrefix, otherwise: id(copied) } };
  return mayBePrefix ? { ...plain, doubt: { text, mayBePrefix, otherwise } } : plain;
}

export const typedEntry = (text, takesPrefixes) => entry(text, takesPrefixes, prefix(text.trim()));

export function pastedEntries(text, takesPrefixes) {
  const lines = text.split(/[\r\n]+/).map((line) => line.trim()).filter(Boolean);
  return lines.map((line) => entry(line, takesPrefixes && (lines.length === 1 || ENDS_AS_A_PREFIX.test(line)), id(line)));
}

/** Maps each doubtful entry to its meaning: an ID if a segment has it, or else a prefix if any starts with it. */
export async function interpret(entries) {
  const unknown = await unknownAmong(entries.map(({ text }) => text));
  const prefixes = await matchedAmong(entries.filter(({ text }) => unknown.has(text)).flatMap(({ doubt }) => spellingsOf(doubt)));
  const meaningOf = ({ text, doubt }) => {
    if (!unknown.has(text)) return id(text);
    const spelling = spellingsOf(doubt).find((each) => prefixes.has(each));
    return spelling === undefined ? doubt.otherwise : prefix(spelling);
  };
  return new Map(entries.map((doubtful) => [doubtful, meaningOf(doubtful)]));
}

/** Blanks around a prefix are dropped, unless it matches with them. */
const spellingsOf = ({ text, mayBePrefix }) => (mayBePrefix ? [text, text.trim()] : []);
