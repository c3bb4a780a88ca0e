// Ties the page together: the token, the form, running a plan, and what to say when that fails.

import { showAlike } from "./alike.js";
import { amountIn, checkAmount, fillAmount } from "./amounts.js";
import * as api from "./api.js";
import { planCurve, showCurve } from "./curve.js";
import { isGoal, planGoal } from "./goal.js";
import { Picker } from "./picker.js";
import { downloadPlan, savePlan, showPlan, showUnmatched, unpricedNote } from "./plan.js";
import { fromLink, fromRequest, LIMITS, limitsOf, pricingOf, SUMS, toLink, toRequest, withLabels } from "./question.js";
import { lostNote, overlap, readPlan, replay, showOverlap } from "./saved.js";
import { mayHold, wasNarrowed } from "./selections.js";
import * as signIn from "./sign-in.js";
import { announce, byId, columnsHint, count, fill, fillList, printable, quoted } from "./text.js";

/** Browsers take longer addresses, but mail and chat programs cut them. */
const LONGEST_LINK = 100_000;
/** Every browser keeps this many characters with an entry of its history. */
const LONGEST_VIEW = 500_000;
const OVERLONG_CHARACTERS_SHOWN = 60;
/** As in the style sheet, where the answer goes below the form. */
const ONE_COLUMN = matchMedia("(max-width: 860px)");
const WELCOME = [byId("blank-title").textContent, byId("blank-detail").textContent];

const pickers = [...document.querySelectorAll("[data-field]")].map((root) => new Picker(root, noteEdit));
const pool = pickers.find((picker) => picker.field === "pool");
const seed = pickers.find((picker) => picker.field === "like");

/**
 * The plan on the screen: {asked, question, answer, isPinned, note?, compared?}, with both questions pinned to its snapshot.
 * They differ if `asked` has a goal: `question` then has the limits that the search ended with.
 */
let shown = null;
/** The plans for smaller budgets that go with it, or null. */
let curve = null;
/** The question that the plan or message on the screen is about, if any. */
let answered = null;
/** Whether a plan is being made that would replace the screen. */
let isPlanning = false;
/** Aborts the latest run, so that only its answer is shown. Null before the first. */
let latestRun = null;
/** What can be tried again. A step is [name, ...arguments], and so outlasts the page, which signing in leaves. */
const STEPS = { followAddress, checkCluster, runForm, run, drawCurve, listAlike, compareWith };
const take = ([name, ...values]) => STEPS[name](...values);
/** The step to go on with once there is a token. */
let afterSignIn = ["followAddress"];

function readForm() {
  const lists = Object.fromEntries(pickers.map((picker) => [picker.field, picker.entries]));
  const limits = lists.like.length > 0 ? limitsOf(amountIn) : {};
  const goal = byId("goal").value.trim() || undefined;
  return { k: amountIn("k"), lists, limits, goal, pricing: pricingOf((name) => (SUMS.includes(name) ? amountIn(name) : byId(name).value)) };
}

function formAsks(question) {
  const unpinned = ({ k, lists, pricing, limits, goal }) => JSON.stringify([toRequest({ k, lists, pricing, limits }), goal]);
  return !pickers.some((picker) => picker.isTyping) && unpinned(question) === unpinned(readForm());
}

function noteEdit() {
  ["k", ...SUMS, ...LIMITS].forEach(checkAmount);
  const { goal } = readForm();
  byId("goal").setCustomValidity(!goal || isGoal(goal) ? "" : `In place of ${quoted(goal)}, type a share such as 60%, or a number of households in digits alone.`);
  // A disabled box cannot make the form invalid while it is hidden.
  LIMITS.forEach((name) => (byId(name).disabled = seed.entries.length === 0));
  byId("list-alike").hidden = seed.entries.length !== 1;
  byId("impressions").required = amountIn("budget") !== undefined;
  byId("stale").hidden = !answered?.lists || formAsks(answered);
}

/** Whether the form holds a question that going back to this address would not bring back. */
function isUnsaved(address) {
  const kept = fromLink(new URLSearchParams(new URL(address).hash.slice(1)));
  return !(kept ? formAsks(kept) : isBlank());
}

const isBlank = () => pickers.every((picker) => picker.entries.length === 0 && !picker.isTyping) && [...SUMS, "goal"].every((name) => !byId(name).value);

function warnOfLoss(event) {
  const losesPicks = answered?.saved && !history.state?.saved;
  if (byId("sign-in").hidden && (losesPicks || isUnsaved(location.href))) event.preventDefault();
}

/** Notes the saved plans that are on the screen, so that a reload shows them again. */
function keepView(address) {
  const view = { saved: shown.question.saved, compared: shown.compared };
  history.replaceState(JSON.stringify(view).length <= LONGEST_VIEW ? view : null, "", address);
}

const mayDropForm = (address, action) => !isUnsaved(address) || confirm(`${action} The question in the form will be lost.`);

/** Below the form, the answer takes the whole screen. Beside it, a message is brought in whole, and a plan by its title. */
function reveal() {
  if (ONE_COLUMN.matches) return byId("answer").scrollIntoView({ block: "start" });
  const panel = byId("answer").querySelector(":scope > div:not([hidden])");
  (["plan", "alike"].includes(panel.id) ? byId(`${panel.id}-title`) : panel).scrollIntoView({ block: "nearest" });
}

function showOnly(panel) {
  answered = null;
  noteEdit();
  for (const id of ["problem", "narrowed", "cut", "unmatched", "blank", "alike", "plan"]) byId(id).hidden = id !== panel;
}

function showBlank(title, detail) {
  fill({ "blank-title": title, "blank-detail": detail });
  showOnly("blank");
  announce(title);
}

/** With `keepsPlan`, the problem goes above the plan instead of in its place. */
function showProblem({ title, detail, listed = [], actionLabel = "", action = null }, keepsPlan = false) {
  fill({ "problem-title": title, "problem-detail": printable(detail), "problem-action": actionLabel });
  fillList("problem-list", listed);
  Object.assign(byId("problem-action"), { hidden: !action, onclick: action });
  if (keepsPlan) byId("problem").hidden = false;
  else showOnly("problem");
  reveal();
}

function askForToken(problem, next) {
  afterSignIn = next;
  fill({ "token-problem": problem });
  byId("token-problem").hidden = !problem;
  showWorkspace(false);
  byId("token").focus();
  offerSignOn();
}

async function offerSignOn() {
  const issuer = await signIn.findIssuer();
  byId("sign-on").hidden = !issuer;
  byId("continue").classList.toggle("primary", !issuer);
  byId("sign-on").onclick = () => signIn.begin(issuer, packWork()).catch(({ message }) => askForToken(message, afterSignIn));
}

const boxes = () => [...byId("question").querySelectorAll("input, select")];

/** All that leaving the page would lose. The form goes as it was typed, since a link holds only a question that is valid and settled. */
const packWork = () => ({
  lists: readForm().lists,
  emptied: pool.isEmptied,
  texts: Object.fromEntries(boxes().map(({ id, value }) => [id, value])),
  plan: byId("plan").hidden ? null : { shown, curve, answered },
  step: afterSignIn,
});

function unpackWork({ lists, emptied, texts, plan, step }) {
  pickers.forEach((picker) => picker.reset(lists[picker.field]));
  pool.isEmptied = emptied;
  boxes().forEach((box) => (box.value = texts[box.id]));
  afterSignIn = step;
  if (plan) {
    curve = plan.curve;
    showAnswer(plan.shown.asked, plan.shown.answer, plan.shown.isPinned, plan.shown);
    answered = plan.answered;
  }
  noteEdit();
}

function goOn() {
  showWorkspace(true);
  // What was typed with no token may still be in doubt.
  pickers.forEach((picker) => picker.settle().catch(() => {}));
  take(afterSignIn);
}

function showWorkspace(isSignedIn) {
  byId("sign-in").hidden = isSignedIn;
  byId("workspace").hidden = byId("open").hidden = byId("sign-out").hidden = !isSignedIn;
  fill({ "sign-out": signIn.isJwt(api.token.get()) ? "Sign out" : "Forget my token" });
}

function explain(problem, retry, keepsPlan = false) {
  const isSignedOn = signIn.isJwt(api.token.get());
  if (problem.status === 401) {
    // Tabs share the token, and another may be able to renew a JWT.
    if (!isSignedOn) api.token.forget();
    askForToken(isSignedOn ? `Sign in again: ${problem.message}.` : "That token is wrong, has expired, or has been revoked.", retry);
  } else if (problem.forbiddenSegments?.length > 0) {
    explainForbidden(problem);
  } else if (problem.status === 403) {
    api.token.forget();
    askForToken(isSignedOn ? `You may not ask for plans: ${problem.message}.` : "That token may not ask for plans. Ask your operator for a planner’s token.", retry);
  } else if (problem.unknownSegments?.length > 0) {
    explainUnknown(problem.unknownSegments);
  } else {
    showProblem(describe(problem, retry), keepsPlan);
  }
}

function describe(problem, retry) {
  const runAnew = { actionLabel: "Run on the newest data", action: runForm };
  const filledIn = "The question is filled in, and on the newest data its picks may differ.";
  if (problem.status === 410) {
    const detail = `The gateway says that ${problem.message}. ${filledIn}`;
    return { title: "This plan’s snapshot has expired, or is another cluster’s", detail, ...runAnew };
  }
  if (problem.type === "unpriced-segments") {
    const title = `${count(problem.unpricedSegments.length, "segment")} without a price`;
    return { title, detail: "A plan that minds prices needs one for each segment in “Must have”.", listed: problem.unpricedSegments };
  }
  if (problem.type === "over-budget") {
    return { title: "Over the budget", detail: `${problem.message.replace(/^include/, "“Must have”")}.` };
  }
  if (problem.status === 422) {
    const detail = `The link may be for another cluster. ${filledIn}`;
    return { title: "This plan’s snapshot does not exist", detail, ...runAnew };
  }
  if (problem.status === 400 || problem.status === 413) {
    const labels = Object.fromEntries(pickers.map(({ field, label }) => [field, label]));
    const detail = withLabels(problem.message, { ...labels, k: byId("k").labels[0].textContent }, readForm().lists).replace(/ selections$/, "$&. Each set of words is one, and all the prefixes are another.");
    const overlong = pickers.flatMap((picker) => picker.entries).filter(({ text }) => !api.fits(text));
    const listed = overlong.map(({ text }) => `${[...text].slice(0, OVERLONG_CHARACTERS_SHOWN).join("")}…`);
    const remove = () => {
      pickers.forEach((picker) => picker.markUnknown(overlong.map(({ text }) => text)));
      removeUnknown();
    };
    const remedy = overlong.length > 0 ? { listed, actionLabel: "Remove what is too long", action: remove } : {};
    return { title: "This question cannot be answered as it is", detail, ...remedy };
  }
  return { title: "No answer this time", detail: problem.message, actionLabel: "Try again", action: () => take(retry) };
}

function explainUnknown(ids) {
  pickers.forEach((picker) => picker.markUnknown(ids));
  showProblem({
    title: count(ids.length, "unknown segment"),
    detail: `No household is in ${ids.length === 1 ? ids[0] : "these"}. An ID must match exactly, capitals and spaces included.${columnsHint(ids)}`,
    listed: ids.length === 1 ? [] : ids,
    actionLabel: "Remove from the question",
    action: removeUnknown,
  });
}

function explainForbidden({ forbiddenSegments: ids, message }) {
  pickers.forEach((picker) => picker.markUnknown(ids));
  showProblem({
    title: `${count(ids.length, "segment")} that your token may not use`,
    detail: `${message}.`,
    listed: ids.length === 1 ? [] : ids,
    actionLabel: "Remove from the question",
    action: removeUnknown,
  });
}

function removeUnknown() {
  const emptied = pickers.filter((picker) => picker.removeUnknown());
  if (pool.isEmptied) return explainEmptiedPool();
  const notes = emptied.map((picker) => `${quoted(picker.label)} is now empty. `).join("");
  showBlank("Removed", `${notes}Check that the question still asks what you mean, and run it again.`);
  byId("run").focus({ preventScroll: true });
  reveal();
}

/** An empty pool means every segment, which someone who listed a few must ask for. */
function explainEmptiedPool() {
  showProblem({
    title: "The pool is now empty",
    detail: "None of its segments was known. Add others to it, or plan over every segment.",
    actionLabel: "Plan over every segment",
    action: () => {
      pool.entries = [];
      runForm();
    },
  });
  answered = readForm();
}

/** If the question has a goal, `found` has the one whose plan this is, and a note. */
function showAnswer(question, answer, isPinned, found = { question }) {
  const pin = { snapshot: answer.snapshot, cluster: answer.cluster };
  shown = { asked: { ...question, ...pin }, question: { ...found.question, ...pin }, answer, isPinned, note: found.note };
  // A point of the curve may have been counted exactly since.
  curve &&= curve.map((point) => (point.question.pricing.budget === shown.question.pricing?.budget ? { question: shown.question, answer } : point));
  // Reloading asks the same of the newest data, unless the plan came from a shared link.
  const address = question.lists ? toLink(isPinned ? question : { k: question.k, lists: question.lists, pricing: question.pricing, limits: question.limits, goal: question.goal }) : location.href;
  keepView(address.length <= LONGEST_LINK ? address : location.pathname);
  const isNarrowed = isPinned && wasNarrowed(toRequest({ ...question, scoped: undefined }).candidates, answer.question.candidates);
  // The token may have changed since the plan that this one counts or proves.
  const isCut = Boolean(question.scoped) && !question.saved && wasNarrowed(question.scoped.candidates, answer.question.candidates);
  if (answer.isForbidden) {
    showBlank("Your token may not use the saved plan’s picks", "Ask your operator for a token that may, or run the plan to pick among your own segments.");
  } else if (answer.hasNoTarget) {
    showBlank("No household is in the saved plan’s target now", `${lostNote(answer.lost)} Change “Whom to reach”, and run the plan.`);
  } else if (question.saved && answer.segments.length === 0) {
    showBlank("No pick of the saved plan has a household now", "Run the plan to pick anew.");
  } else if (answer.comparison.target_households === 0) {
    showBlank("No household is in the target", "Loosen “Whom to reach”, or load some data if the cluster is new.");
  } else if (answer.segments.length === 0 && answer.seeds?.every(({ households }) => households === 0)) {
    showBlank("No household is in the seed", "Loosen “Whom to resemble”: a household must be in all of its segments.");
  } else if (answer.segments.length === 0 && answer.seeds && answer.pool_exhausted) {
    showBlank("Nothing to pick", `No segment that can be picked is like the seed. Lower the limits under “Whom to resemble”. ${unpricedNote(answer)}`);
  } else if (answer.segments.length === 0 && answer.unpriced !== undefined) {
    showBlank("Nothing to pick", `No segment that can be bought reaches the target. Check “What to spend”. ${unpricedNote(answer)}`);
  } else if (answer.segments.length === 0) {
    showBlank("Nothing to pick", "No segment in the pool reaches the target. Check the pool and the exclusions.");
  } else {
    showOnly("plan");
    byId("link-box").hidden = byId("overlap").hidden = true;
    Object.assign(byId("goal-note"), { textContent: found.note ?? "", hidden: !found.note });
    showPlan(answer, question, isNarrowed ? "The link’s, with a smaller pool" : isPinned ? "Pinned by the link" : "The newest when it ran");
    showCurve(curve, shown, openPoint);
    document.querySelector(".picks").scrollTop = 0;
    announce(`${count(answer.segments.length, "segment")} reach ${answer.exact ? "" : "about "}${count(answer.reach, "household")}`);
  }
  byId("narrowed").hidden = !isNarrowed;
  byId("cut").hidden = !isCut;
  showUnmatched(answer.unmatched ?? []);
}

function setBusy(isBusy) {
  if (!isBusy && document.activeElement === byId("cancel")) byId("run").focus();
  byId("answer").setAttribute("aria-busy", isBusy);
  byId("cancel").hidden = !isBusy;
  fill({ run: isBusy ? "Planning…" : "Run plan" });
}

function cancel() {
  latestRun?.abort();
  isPlanning = false;
  setBusy(false);
}

/** Plans a question, or the promise of one. If it has a `saved` plan, the picks are that plan's. It is then `compared` with any other. */
async function run(asked, options) {
  const { isPinned = false, keepsPlan = false, compared, retry = ["run", asked, options] } = options;
  byId("cancelled").hidden = !(keepsPlan && isPlanning);
  cancel();
  const { signal } = (latestRun = new AbortController());
  isPlanning = !keepsPlan;
  setBusy(true);
  pickers.forEach((picker) => picker.markUnknown([]));
  const before = shown;
  let question = null;
  try {
    question = await asked;
    const { saved, snapshot, cluster, exact } = question;
    const found = question.goal && !saved ? await planGoal(question, signal) : undefined;
    const answer = found?.answer ?? (await (saved ? replay(saved, { snapshot, cluster, exact }, signal) : api.plan(toRequest(question), signal)));
    if (!signal.aborted && !keepsPlan) curve = null;
    if (!signal.aborted) showAnswer(question, answer, isPinned, found);
  } catch (problem) {
    if (!signal.aborted) explain(problem, retry, keepsPlan);
  }
  if (signal.aborted) return;
  answered ??= question;
  noteEdit();
  isPlanning = false;
  setBusy(false);
  if (!document.activeElement.checkVisibility()) byId("run").focus({ preventScroll: true });
  reveal();
  if (compared && shown !== before && !byId("plan").hidden) await compareWith(compared);
}

function runForm() {
  pickers.forEach((picker) => picker.commit());
  if (pool.isEmptied) return explainEmptiedPool();
  noteEdit();
  if (!byId("question").reportValidity()) return;
  const { k, pricing, goal } = readForm();
  run(Promise.all(pickers.map((picker) => picker.settle())).then(() => ({ ...readForm(), k, pricing, goal })), { retry: ["runForm"] });
}

/** Runs something other than a plan in place of any run, and passes on its problem. */
async function whileBusy(work, onProblem) {
  byId("cancelled").hidden = !isPlanning;
  cancel();
  const { signal } = (latestRun = new AbortController());
  setBusy(true);
  await work(signal).catch((problem) => signal.aborted || onProblem(problem));
  if (!signal.aborted) setBusy(false);
}

function drawCurve() {
  const work = async (signal) => {
    curve = await planCurve(shown, signal);
    byId("problem").hidden = true;
    showCurve(curve, shown, openPoint);
    byId("curve-rows").querySelector("[aria-current=true] button").focus();
    announce(`Planned ${count(curve.length, "budget")}`);
  };
  whileBusy(work, (problem) => explain(problem, ["drawCurve"], true));
}

/** A budget that buys nothing has no plan to open. */
function openPoint({ question, answer }) {
  if (answer.segments.length === 0) return announce("That budget buys nothing");
  cancel();
  fillAmount("budget", question.pricing.budget);
  byId("goal").value = "";
  showAnswer(question, answer, shown.isPinned);
  answered = question;
  noteEdit();
}

function listAlike() {
  if (!LIMITS.every((name) => byId(name).reportValidity())) return;
  const work = async (signal) => {
    await seed.settle();
    const [{ text }] = seed.entries;
    const found = await api.alike(text, { min_index: 1, ...readForm().limits }, signal);
    showAlike(text, found);
    showOnly("alike");
    answered = readForm();
    announce(byId("alike-title").textContent);
    reveal();
  };
  whileBusy(work, (problem) => explain(problem, ["listAlike"]));
}

function countExactly() {
  const { question, answer, isPinned, compared } = shown;
  if (!answer.exact) run({ ...question, scoped: answer.question, exact: true }, { isPinned, compared, keepsPlan: true });
}

function prove() {
  const { asked, answer, isPinned, compared } = shown;
  run({ ...asked, scoped: answer.question, prove: true }, { isPinned, compared, keepsPlan: true });
}

function fillForm({ k, lists, pricing, limits, goal = "" }) {
  byId("goal").value = goal;
  LIMITS.forEach((name) => fillAmount(name, limits[name]));
  byId("k").value = k;
  SUMS.forEach((name) => fillAmount(name, pricing[name]));
  byId("billing").value = pricing.billing ?? "highest";
  pickers.forEach((picker) => picker.reset(lists[picker.field]));
}

function questionOf(saved) {
  const question = fromRequest(saved.question);
  return question && { ...question, goal: saved.goal };
}

function openPlan(saved) {
  const question = questionOf(saved);
  if (question && !formAsks(question) && !mayDropForm(location.href, "Open this plan?")) return;
  showSaved(saved);
}

function showSaved(saved, compared) {
  const question = questionOf(saved);
  if (question) fillForm(question);
  run({ ...question, saved }, { compared });
}

async function compareWith(saved) {
  cancel();
  const { signal } = (latestRun = new AbortController());
  setBusy(true);
  try {
    const plans = [shown.answer, saved];
    showOverlap(plans, await overlap(plans, signal));
    shown.compared = saved;
    keepView(location.href);
    byId("problem").hidden = true;
    byId("overlap").scrollIntoView({ block: "nearest" });
    announce(byId("overlap-title").textContent);
  } catch (problem) {
    const isLasting = [400, 403, 413, 422].includes(problem.status);
    if (isLasting) showProblem({ title: "The two plans cannot be compared", detail: problem.message }, true);
    else if (!signal.aborted) explain(problem, ["compareWith", saved], true);
  }
  if (!signal.aborted) setBusy(false);
}

/** Has a button ask for a file, and passes on the plan that it holds. */
function onSavedPlan(id, action) {
  const input = byId(`${id}-file`);
  byId(id).addEventListener("click", () => input.click());
  input.addEventListener("change", async () => {
    const [file] = input.files;
    const saved = await readPlan(file);
    // Otherwise the same file could not be chosen again.
    input.value = "";
    if (saved) return action(saved);
    const detail = "Choose a file from “Save plan”, or from ./reach plan --json.";
    showProblem({ title: `${quoted(file.name)} is not a saved plan`, detail }, true);
  });
}

async function share() {
  // The answer's question has the token's prefixes, and so gives the same plan with any token that covers them.
  const { pool, exclude } = fromRequest(shown.answer.question).lists;
  // An excluded ID outside the pool changes nothing, but such a token may not name it.
  const mayBePicked = mayHold(shown.answer.question.candidates);
  const matters = ({ text, isPrefix, isWords }) => isPrefix || isWords || mayBePicked(text) || shown.answer.unmatched.includes(text);
  const link = toLink({ ...shown.asked, lists: { ...shown.asked.lists, pool, exclude: exclude.filter(matters) } });
  const fits = link.length <= LONGEST_LINK;
  Object.assign(byId("link"), { value: fits ? link : "", hidden: !fits });
  byId("link-box").hidden = false;
  let message = "This question lists too many segments for a link. Share the CSV instead.";
  if (fits) {
    byId("link").select();
    // The clipboard is missing over plain HTTP, and the user may refuse it.
    const copied = await navigator.clipboard?.writeText(link).then(() => true, () => false);
    message = `${copied ? "Copied." : "Copy this link."} It repeats this plan while snapshot ${shown.answer.snapshot} is kept, and holds no token.`;
  }
  fill({ "link-label": message });
  announce(message);
}

/** Tries the token at once, so that a wrong one is found before the form is filled in. */
async function checkCluster() {
  try {
    const { matches } = await api.search("", 1);
    if (latestRun) return;
    if (matches > 0) showBlank(...WELCOME);
    else showBlank("There is no data yet", "The cluster has no segment that your token may see. Load some with ./reach load, and then run a plan.");
  } catch (problem) {
    if (!latestRun) explain(problem, ["checkCluster"]);
  }
}

/** A link's token replaces the browser's only if the gateway does not refuse it. */
async function takeToken(offered) {
  const isRefused = Boolean(api.token.get()) && offered !== api.token.get() && (await api.refuses(offered));
  byId("token-kept").hidden = !isRefused;
  if (!isRefused) api.token.set(offered);
}

/** `change` is the event, if the address was changed while the page was open. */
async function followAddress(change) {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) {
    // In a query, + stands for a space. In a token it is itself.
    const offered = fields.get("token").replaceAll(" ", "+");
    fields.delete("token");
    history.replaceState(null, "", location.pathname + (fields.size > 0 ? `#${fields}` : ""));
    await takeToken(offered);
  }
  if (!api.token.get()) return askForToken("", ["followAddress"]);
  showWorkspace(true);
  const { saved, compared } = (!change && history.state) || {};
  if (saved) return showSaved(saved, compared);
  if (fields.size === 0) return checkCluster();
  const question = fromLink(fields);
  if (!question || (question.goal && !isGoal(question.goal))) {
    cancel();
    return showProblem({ title: "This link is damaged", detail: "It may have been cut short. Ask for it again." });
  }
  if (change && !formAsks(question) && !mayDropForm(change.oldURL, "Open this link?")) {
    return history.replaceState(null, "", change.oldURL);
  }
  fillForm(question);
  return run(question, { isPinned: question.snapshot !== undefined, compared });
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("question", runForm);
onSubmit("sign-in", () => {
  api.token.set(byId("token").value);
  byId("token").value = "";
  goOn();
  byId("pool").focus();
});
api.token.onShared(() => byId("sign-in").hidden || goOn());
byId("k").addEventListener("input", noteEdit);
byId("money").addEventListener("input", noteEdit);
byId("seed").addEventListener("input", noteEdit);
byId("list-alike").addEventListener("click", listAlike);
byId("cancel").addEventListener("click", (event) => {
  // This button appears under the pointer between the two clicks of a double click on Run.
  if (event.detail > 1) return;
  cancel();
  byId("cancelled").hidden = false;
  announce("Cancelled");
});
byId("share").addEventListener("click", share);
byId("download").addEventListener("click", () => downloadPlan(shown.answer));
byId("save").addEventListener("click", () => savePlan(shown.answer, shown.asked));
onSavedPlan("open", openPlan);
onSavedPlan("compare", compareWith);
byId("plan-curve").addEventListener("click", drawCurve);
byId("exact").addEventListener("click", countExactly);
byId("prove").addEventListener("click", prove);
byId("sign-out").addEventListener("click", () => {
  if (!mayDropForm(location.href, "Forget your token?")) return;
  api.token.forget();
  location.assign(location.pathname);
});
addEventListener("beforeunload", warnOfLoss);
addEventListener("hashchange", followAddress);
byId("signing-in").hidden = !new URLSearchParams(location.search).has("code");
signIn.finish().then(({ jwt, problem, work }) => {
  byId("signing-in").hidden = true;
  if (jwt) api.token.set(jwt);
  if (work) unpackWork(work);
  // Anyone can send a link with a code, and that must not sign the browser out.
  if (problem && (work || !api.token.get())) askForToken(problem, afterSignIn);
  else if (work) goOn();
  else followAddress();
});
