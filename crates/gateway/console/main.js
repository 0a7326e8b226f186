// The token, the address bar and the clock. The address after `#` says what is shown in detail:
// `shard/3`, `account/42`, `account/@alice`, `payment/42/7` or `key/42/order-1041`.

import { accountDetail } from "./account.js";
import { learnCurrencies } from "./money.js";
import { shardDetail, showOverview, showSilence } from "./overview.js";
import { ask, byId, el, fill, link } from "./parts.js";
import { keyDetail, paymentDetail, transferDetail } from "./search.js";

const POLL_MS = 2000;

let overview;
let isPolling = false;
/** Counts the changes of address, so that a slow answer cannot replace a later one. */
let visit = 0;
/** Whether the detail is on its way, or can no longer change. Otherwise each poll asks for it again. */
let isSettled = false;

function showEntry(isNeeded, refusal) {
  byId("entry").hidden = !isNeeded;
  byId("search").hidden = document.querySelector("main").hidden = isNeeded;
  fill(byId("refusal"), refusal);
}

function enter(token) {
  sessionStorage.token = token;
  showEntry(false);
  poll();
}

/** A tab that nobody is looking at asks for nothing. */
async function poll() {
  if (isPolling || document.hidden || !sessionStorage.token) return;
  isPolling = true;
  try {
    [overview] = await Promise.all([ask("/console/overview"), learnCurrencies()]);
    showOverview(overview);
    if (!isSettled) showDetail();
  } catch (error) {
    if (error.status !== 401) return showSilence(error);
    delete sessionStorage.token;
    showEntry(true, error.message);
  } finally {
    isPolling = false;
  }
}

/** Each view gives its content, and whether that can no longer change. */
async function showDetail() {
  const [kind, ...names] = location.hash.slice(1).split("/");
  const view = new Map([
    ["shard", (name) => ({ content: overview && shardDetail(overview, name) })],
    ["account", accountDetail],
    ["payment", paymentDetail],
    ["transfer", transferDetail],
    ["key", keyDetail],
  ]).get(kind);
  const asked = visit;
  let shown;
  isSettled = true;
  try {
    if (view) await learnCurrencies();
    shown = await view?.(...names.map(decodeURIComponent).map(encodeURIComponent));
  } catch (error) {
    shown = { content: el("p.bad", error.message) };
  }
  if (asked !== visit) return;
  isSettled = shown?.isSettled;
  fillDetail(shown?.content);
}

function fillDetail(content) {
  byId("detail").hidden = !content;
  fill(byId("detail"), el("span.close", link("", "Close")), content);
}

/** A token in the address is never sent as part of it, and is taken out of the history at once. */
function navigate() {
  const token = location.hash.match(/^#token=(\w+)$/)?.[1];
  if (token) history.replaceState(null, "", location.pathname);
  if (!token && !sessionStorage.token) return showEntry(true);
  visit += 1;
  if (token || !overview) enter(token ?? sessionStorage.token);
  if (location.hash) {
    fillDetail(el("p.quiet", "Asking…"));
    scrollTo({ top: 0 });
  }
  showDetail();
}

function onSubmit(id, act) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act(event.target.elements[0].value.trim());
    event.target.reset();
  });
}

/** The view that a search asks for, and its arguments. */
function sought(query) {
  const [, payer, nonce] = query.match(/^(\d+)-(\d+)(-e\d+)?(-r[\da-f]{16})?$/) ?? [];
  if (payer) return ["transfer", payer, nonce];
  // Any other id, such as a hold's, begins with its account.
  if (/^\d+(-\w+)+$/.test(query)) return ["account", query.split("-")[0]];
  const [, name, rest] = query.match(/^([^\s/]+)(?:\s*\/\s+(?=\d+$)|\s+|\/)?(.*)$/);
  // Digits are a nonce, unless they are in quotes or follow a name.
  const kind = !rest ? "account" : /^\d+$/.test(name + rest) ? "payment" : "key";
  return [kind, name, rest.replace(/^"(.*)"$/, "$1")].filter(Boolean);
}

onSubmit("entry", enter);
onSubmit("search", (query) => {
  const route = `#${sought(query).map(encodeURIComponent).join("/")}`;
  if (route === location.hash) navigate();
  else location.hash = route;
});
addEventListener("hashchange", navigate);
addEventListener("visibilitychange", poll);
setInterval(poll, POLL_MS);
navigate();
