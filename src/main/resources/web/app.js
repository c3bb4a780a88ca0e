// Ties the page together: the token, the form, running a plan, and what to say when that fails.

import * as api from "./api.js";
import { Picker } from "./picker.js";
import { downloadPlan, showPlan } from "./plan.js";
import { fromLink, toLink, toRequest } from "./question.js";
import { announce, byId, count, fill, printable } from "./text.js";

/** Browsers take longer addresses, but mail and chat programs cut them. */
const LONGEST_LINK = 100_000;
const UNKNOWN_SHOWN = 5;

const pickers = [...document.querySelectorAll("[data-field]")].map((root) => new Picker(root, noteEdit));

/** The plan on the screen: {question, answer, isFromLink}, with the question pinned to its snapshot. */
let shown = null;
/** Counts runs, so that only the last one's answer is shown. */
let runs = 0;

function readForm() {
  const lists = Object.fromEntries(pickers.map((picker) => [picker.field, picker.entries]));
  return { k: Number(byId("k").value), lists };
}

function noteEdit() {
  const unpinned = ({ k, lists }) => JSON.stringify(toRequest({ k, lists }));
  byId("stale").hidden = !shown || unpinned(shown.question) === unpinned(readForm());
}

function showOnly(panel) {
  for (const id of ["problem", "blank", "plan"]) byId(id).hidden = id !== panel;
}

function showBlank(title, detail) {
  fill({ "blank-title": title, "blank-detail": detail });
  showOnly("blank");
  announce(title);
}

function showProblem(title, detail, actionLabel = "", action = null) {
  fill({ "problem-title": title, "problem-detail": printable(detail), "problem-action": actionLabel });
  Object.assign(byId("problem-action"), { hidden: !action, onclick: action });
  showOnly("problem");
}

function askForToken(problem = "") {
  api.token.forget();
  fill({ "token-problem": problem });
  byId("token-problem").hidden = !problem;
  showWorkspace(false);
  byId("token").focus();
}

function showWorkspace(isSignedIn) {
  byId("sign-in").hidden = isSignedIn;
  byId("workspace").hidden = byId("sign-out").hidden = !isSignedIn;
}

function explain(problem, question, retry) {
  const unknown = problem.unknownSegments ?? [];
  if (problem.status === 401) {
    askForToken("That token is wrong, or has been revoked.");
  } else if (problem.status === 403) {
    askForToken("That token may not ask for plans. Ask your operator for a planner’s token.");
  } else if (unknown.length > 0) {
    explainUnknown(unknown);
  } else if (problem.status === 410) {
    const detail = `The plan was made on snapshot ${question.snapshot}, and old snapshots are kept only for a while.
      The question is filled in, and on newer data its picks may differ.`.replace(/\s+/g, " ");
    showProblem("This plan’s snapshot has expired", detail, "Run on the newest data", runForm);
  } else if (problem.status === 422) {
    const detail = `This cluster has no snapshot ${question.snapshot}. The link may be for another cluster.`;
    showProblem("This plan’s snapshot does not exist", detail, "Run on the newest data", runForm);
  } else if (problem.status === 400 || problem.status === 413) {
    showProblem("This question cannot be answered as it is", problem.message);
  } else {
    showProblem("No answer this time", problem.message, "Try again", retry);
  }
}

function explainUnknown(ids) {
  pickers.forEach((picker) => picker.markUnknown(ids));
  const names = ids.slice(0, UNKNOWN_SHOWN).join(", ") + (ids.length > UNKNOWN_SHOWN ? ", …" : "");
  const detail = `No household is in ${names}. An ID must match exactly, capitals and spaces included.`;
  showProblem(count(ids.length, "unknown segment"), detail, "Remove from the question", () => {
    pickers.forEach((picker) => picker.removeUnknown());
    showBlank("Removed", "Check that the question still asks what you mean, and run it again.");
    byId("run").focus();
  });
}

function showAnswer(question, answer, isFromLink) {
  shown = { question: { ...question, snapshot: answer.snapshot }, answer, isFromLink };
  const link = toLink(shown.question);
  history.replaceState(null, "", link.length <= LONGEST_LINK ? link : location.pathname);
  if (answer.comparison.target_households === 0) {
    showBlank("No household is in the target", "Loosen “Whom to reach”, or load some data if the cluster is new.");
  } else if (answer.segments.length === 0) {
    showBlank("Nothing to pick", "No segment in the pool reaches the target. Check the pool and the exclusions.");
  } else {
    showOnly("plan");
    byId("link-box").hidden = true;
    showPlan(answer, question.k, isFromLink);
    noteEdit();
    announce(`${count(answer.segments.length, "segment")} reach ${count(answer.reach, "household")}`);
  }
}

function setBusy(isBusy) {
  byId("answer").setAttribute("aria-busy", isBusy);
  fill({ run: isBusy ? "Planning…" : "Run plan" });
}

async function run(question, isFromLink = false) {
  const thisRun = ++runs;
  setBusy(true);
  pickers.forEach((picker) => picker.markUnknown([]));
  try {
    const answer = await api.plan(toRequest(question));
    if (thisRun === runs) showAnswer(question, answer, isFromLink);
  } catch (problem) {
    if (thisRun === runs) explain(problem, question, () => run(question, isFromLink));
  }
  if (thisRun !== runs) return;
  setBusy(false);
  byId("answer").querySelector(":scope > :not([hidden]) h2").scrollIntoView({ block: "nearest" });
}

function runForm() {
  pickers.forEach((picker) => picker.commit());
  if (byId("question").reportValidity()) run(readForm());
}

async function share() {
  const link = toLink(shown.question);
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
    if (matches === 0 && runs === 0) {
      showBlank("This cluster has no data yet", "Load some with ./reach load, and then run a plan.");
    }
  } catch (problem) {
    if (runs === 0 || problem.status === 401) explain(problem, {}, () => location.reload());
  }
}

function followAddress() {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.has("token")) {
    // In a query, + stands for a space. In a token it is itself.
    api.token.set(fields.get("token").replaceAll(" ", "+"));
    fields.delete("token");
    history.replaceState(null, "", location.pathname + (fields.size > 0 ? `#${fields}` : ""));
  }
  if (!api.token.get()) return askForToken();
  showWorkspace(true);
  if (fields.size === 0) return checkCluster();
  const question = fromLink(fields);
  if (!question) return showProblem("This link is damaged", "It may have been cut short. Ask for it again.");
  byId("k").value = question.k;
  pickers.forEach((picker) => (picker.entries = question.lists[picker.field]));
  return run(question, true);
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
  followAddress();
  byId("pool").focus();
});
byId("k").addEventListener("input", noteEdit);
byId("share").addEventListener("click", share);
byId("download").addEventListener("click", () => downloadPlan(shown.answer));
byId("exact").addEventListener("click", () => {
  if (!shown.answer.exact) run({ ...shown.question, exact: true }, shown.isFromLink);
});
byId("sign-out").addEventListener("click", () => {
  api.token.forget();
  location.assign(location.pathname);
});
addEventListener("hashchange", followAddress);
followAddress();
