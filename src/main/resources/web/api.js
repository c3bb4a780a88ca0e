// Calls the gateway that served the page, with the token that this browser remembers.

const TOKEN_KEY = "reach.token";
const TIMEOUT_MS = 35_000;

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

async function call(path, body) {
  if (!/^[!-~]+$/.test(token.get() ?? "")) throw new Problem(401, "That is not a token.");
  let response;
  let text;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token.get()}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    text = await response.text();
  } catch {
    throw new Problem(0, "The gateway did not answer. Check your connection, or use another gateway’s address.");
  }
  if (response.ok) return JSON.parse(text);
  const problem = response.headers.get("Content-Type")?.includes("json") ? JSON.parse(text) : {};
  const detail = problem.detail ?? `The gateway answered with status ${response.status}.`;
  throw new Problem(response.status, detail, problem.unknown_segments);
}

export const plan = (request) => call("v1/plans", request);

export const search = (prefix, limit) =>
  call(`v1/segments?prefix=${encodeURIComponent(prefix)}&limit=${limit}`);
