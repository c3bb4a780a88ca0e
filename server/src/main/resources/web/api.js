// Calls the gateway that served the page, with the token that this browser remembers.

const TOKEN_KEY = "reach.token";
const USUAL_TIMEOUT_MS = 30_000;
/** The page waits this much longer than the gateway, so that it hears the gateway's reason. */
const GRACE_MS = 5_000;
const ID_BYTES = 256;

/** A refusal. `status` is 0 when the gateway did not answer. */
export class Problem extends Error {
  constructor(status, detail, unknownSegments = []) {
    super(detail);
    this.status = status;
    this.unknownSegments = unknownSegments;
  }
}

export const token = {
  get: () => localStorage.getItem(TOKEN_KEY),
  set: (value) => localStorage.setItem(TOKEN_KEY, value.trim()),
  forget: () => localStorage.removeItem(TOKEN_KEY),
};

async function call(path, body, signal) {
  if (!/^[!-~]+$/.test(token.get() ?? "")) throw new Problem(401, "That is not a token.");
  let response;
  let text;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token.get()}`, "Content-Type": "application/json" },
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
  throw new Problem(response.status, detail, problem.unknown_segments);
}

/** Whether text is short enough to be an ID or a prefix. */
export const fits = (text) => new TextEncoder().encode(text).length <= ID_BYTES;

export const plan = (request, signal) => call("v1/plans", request, signal);

/** A search can leave a small segment out, but a count refuses exactly the IDs that are unknown. */
export async function unknownAmong(ids) {
  // One that is too long would have all refused. The plan will report it under its own field.
  const tooLong = ids.filter((id) => !fits(id));
  const segments = ids.filter(fits);
  try {
    if (segments.length > 0) await call("v1/reach", { segments });
    return new Set(tooLong);
  } catch (problem) {
    if (problem.status === 422) return new Set([...tooLong, ...problem.unknownSegments]);
    throw problem;
  }
}

export const search = (prefix, limit) =>
  call(`v1/segments?prefix=${encodeURIComponent(prefix)}&limit=${limit}`);
