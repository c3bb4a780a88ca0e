// Gets a JWT from the cluster's OpenID Connect issuer, by the code flow with PKCE (RFC 7636).

/** Both are kept for this tab alone. */
const ATTEMPT_KEY = "reach.attempt";
const RENEWAL_KEY = "reach.renewal";
const TIMEOUT_MS = 30_000;

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));
const page = () => location.origin + location.pathname;

function take(key) {
  const kept = JSON.parse(sessionStorage.getItem(key));
  sessionStorage.removeItem(key);
  return kept;
}

export const isJwt = (token) => /^[\w-]+\.[\w-]+\.[\w-]+$/.test(token ?? "");

/** The issuer's addresses and the page's name there, or null if the cluster has no sign-on. */
export async function findIssuer() {
  const found = await fetch("sign-in.json", { cache: "no-store" }).then((response) => response.json()).catch(() => ({}));
  return found.authorization_endpoint ? found : null;
}

/** Leaves for the issuer. The page comes back with its address, and `finish` hands back the `work`. */
export async function begin(issuer, work) {
  if (!isSecureContext) throw new Error("Signing in needs this page to be served over HTTPS.");
  const attempt = { issuer, work, fragment: location.hash, view: history.state, state: random(), verifier: random() };
  try {
    sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  } catch {
    throw new Error("This tab holds too much to keep over a sign-in. Open this page in another tab and sign in there, and this one will go on.");
  }
  const address = new URL(issuer.authorization_endpoint);
  const fields = {
    response_type: "code",
    client_id: issuer.client_id,
    redirect_uri: page(),
    scope: issuer.scope,
    state: attempt.state,
    code_challenge: base64url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier))),
    code_challenge_method: "S256",
  };
  Object.entries(fields).forEach(([name, value]) => address.searchParams.set(name, value));
  location.assign(address);
}

/** If the issuer has just sent the browser back: a `jwt` or a `problem`, and the `work` if this tab had left. The code leaves the address in any case. */
export async function finish() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("code") && !answer.has("error")) return {};
  const attempt = take(ATTEMPT_KEY);
  const isOurs = attempt !== null && answer.get("state") === attempt.state && [null, attempt.issuer.issuer].includes(answer.get("iss"));
  history.replaceState(isOurs ? attempt.view : null, "", location.pathname + (isOurs ? attempt.fragment : ""));
  if (!isOurs) return { problem: "That sign-in did not begin in this tab. Sign in again." };
  const { issuer, work, verifier } = attempt;
  if (answer.has("error")) return { work, problem: `The issuer refused: ${answer.get("error_description") ?? answer.get("error")}` };
  const grant = { grant_type: "authorization_code", code: answer.get("code"), redirect_uri: page(), code_verifier: verifier };
  return trade(issuer, grant).then((jwt) => ({ work, jwt }), ({ message }) => ({ work, problem: message }));
}

/** The renewal of the JWT that was last refused, which all its calls share. */
let renewing = {};

/** A JWT in place of one that this tab got, or null if the user must sign in again. */
export function renew(jwt) {
  if (renewing.of !== jwt) renewing = { of: jwt, result: refresh(jwt).catch(() => null) };
  return renewing.result;
}

async function refresh(jwt) {
  const kept = take(RENEWAL_KEY);
  const issuer = kept?.jwt === jwt && (await findIssuer());
  if (!issuer || issuer.issuer !== kept.issuer) return null;
  return trade(issuer, { grant_type: "refresh_token", refresh_token: kept.refreshToken });
}

export const forget = () => sessionStorage.removeItem(RENEWAL_KEY);

async function trade(issuer, grant) {
  const body = new URLSearchParams({ client_id: issuer.client_id, ...grant });
  const tokens = await fetch(issuer.token_endpoint, { method: "POST", body, signal: AbortSignal.timeout(TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => ({ error: `no answer came. It may be down, or not allow calls from ${location.origin}.` }));
  if (tokens.error) throw new Error(`The issuer gave no token: ${tokens.error_description ?? tokens.error}`);
  // One for another audience is another service's secret, and is never sent to the gateway.
  const jwt = [tokens.access_token, tokens.id_token].find((token) => audiencesOf(token).includes(issuer.audience));
  if (!jwt) throw new Error(`The issuer gave no JWT for the audience “${issuer.audience}”. Tell your operator.`);
  const refreshToken = tokens.refresh_token ?? grant.refresh_token;
  if (refreshToken) sessionStorage.setItem(RENEWAL_KEY, JSON.stringify({ issuer: issuer.issuer, jwt, refreshToken }));
  return jwt;
}

function audiencesOf(token) {
  try {
    const claims = Uint8Array.from(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")), (each) => each.charCodeAt(0));
    return [JSON.parse(new TextDecoder().decode(claims)).aud].flat();
  } catch {
    return [];
  }
}
