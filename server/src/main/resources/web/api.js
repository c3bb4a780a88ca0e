// Calls the gateway that served the page, with the token that this browser remembers.

import * as signIn from "./sign-in.js";

const TOKEN_KEY = "reach.token";
const USUAL_TIMEOUT_MS = 30_000;
/** The page waits this much longer than the gateway, so that it hears the gateway's reason. */
const GRACE_MS = 5_000;
const ID_BYTES = 256;
/** The most that a search returns. */
export const MOST_FOUND = 1000;

/** A refusal. `status` is 0 when the gateway did not answer. */
export class Problem extends Error {
  constructor(status, detail, { type = "", unknown_segments = [], unpriced_segments = [], forbidden_segments = [] } = {}) {
    super(detail);
    this.status = status;
    this.type = type.split(":").at(-1);
    this.unknownSegments = unknown_segments;
    this.forbiddenSegments = forbidden_segments;
    this.unpricedSegments = unpriced_segments;
  }
}

export const token = {
  get: () => localStorage.getItem(TOKEN_KEY),
  set: (value) => localStorage.setItem(TOKEN_KEY, value.trim()),
  forget() {
    localStorage.removeItem(TOKEN_KEY);
    signIn.forget();
  },
  /** Calls `action` whenever another tab gets a token. */
  onShared: (action) => addEventListener("storage", ({ key, newValue }) => key === TOKEN_KEY && newValue && action()),
};

/** If the token is a JWT that is refused, it is renewed once. */
async function call(path, body, signal) {
  const secret = token.get();
  try {
    return await send(path, body, signal, secret);
  } catch (problem) {
    const renewed = problem.status === 401 && signIn.isJwt(secret) && (await signIn.renew(secret));
    if (!renewed) throw problem;
    if (token.get() === secret) token.set(renewed);
    return send(path, body, signal, token.get());
  }
}

async function send(path, body, signal, secret) {
  if (!/^[!-~]+$/.test(secret ?? "")) throw new Problem(401, "That is not a token.");
  let response;
  let text;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${secret}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.any([AbortSignal.timeout((body?.timeout_ms ?? USUAL_TIMEOUT_MS) + GRACE_MS), ...(signal ? [signal] : [])]),
    });
    text = await response.text();
  } catch {
    throw new Problem(0, "The gateway did not answer. Check your connection, or use another gateway’s address.");
  }
  const isJson = response.headers.get("Content-Type")?.includes("json");
  if (response.ok && isJson) return JSON.parse(text);
  if (response.ok) throw new Problem(0, "The answer did not come from a gateway. A proxy may want you to sign in.");
  const problem = isJson ? JSON.parse(text) : {};
  const detail = problem.detail ?? `The gateway answered with status ${response.status}.`;
  throw new Problem(response.status, detail, problem);
}

/** Whether text is short enough to be an ID or a prefix. */
export const fits = (text) => new TextEncoder().encode(text).length <= ID_BYTES;

export const plan = (request, signal) => call("v1/plans", request, signal);

export const count = (request, signal) => call("v1/reach", request, signal);

/**
 * Maps the IDs that cannot be used to "unknown", or to "forbidden" if they are not this token’s.
 * A search can leave a small segment out, but a count refuses exactly those.
 */
export async function unknownAmong(ids, pin = {}) {
  // One that is too long would have all refused. The plan will report it under its own field.
  const tooLong = ids.filter((id) => !fits(id));
  const segments = ids.filter(fits);
  const as = (reason, some) => [...some].map((id) => [id, reason]);
  try {
    if (segments.length > 0) await count({ segments, ...pin });
    return new Map(as("unknown", tooLong));
  } catch (problem) {
    if (problem.status === 422) return new Map(as("unknown", [...tooLong, ...problem.unknownSegments]));
    const forbidden = new Set(problem.forbiddenSegments);
    if (forbidden.size > 0) return new Map([...as("forbidden", forbidden), ...(await unknownAmong(ids.filter((id) => !forbidden.has(id)), pin))]);
    throw problem;
  }
}

/** Those of some prefixes that start a segment. A plan with nothing to pick checks any number in one call. */
export async function matchedAmong(texts) {
  const prefixes = [...new Set(texts)].filter(fits);
  if (prefixes.length === 0) return new Set();
  const unmatched = new Set((await plan({ k: 1, candidates: { prefixes }, exclude: { prefixes } })).unmatched);
  return new Set(prefixes.filter((prefix) => !unmatched.has(prefix)));
}

/** {snapshot} */
export const newest = (signal) => call("v1/snapshot", undefined, signal);

export const search = (prefix, limit, words = "") => call(`v1/segments?${new URLSearchParams({ prefix, limit, words })}`);

/** The segments of the highest index against one segment. */
export const alike = (like, limits, signal) => call(`v1/segments?${new URLSearchParams({ like, limit: MOST_FOUND, ...limits })}`, undefined, signal);

/** Whether the gateway turns a token away from planning. It checks the token before it refuses an empty plan. */
export const refuses = (secret) =>
  send("v1/plans", {}, undefined, secret.trim()).then(() => false, ({ status }) => status === 401 || status === 403);
