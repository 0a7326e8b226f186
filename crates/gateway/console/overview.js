// The ledger as a whole. Everything is drawn afresh from each overview, whatever shards it has.

import { money } from "./money.js";
import { NOTHING, byId, count, duration, el, fill, link, table, whole } from "./parts.js";

/** How many overviews a small chart spans. */
const POINTS = 45;
/** The most troubles that are listed. The tiles show the rest. */
const NOTES = 5;
/** The blocks waiting, and the part of a limit, from which either is worth a look. */
const LONG_LAG = 8;
const TIGHT = 0.5;
const SEATS = { leading: "leading", healthy: "healthy", down: "down" };

const history = [];
/** Tiles outlive overviews, so that the pointer and the keyboard keep their place. */
const tiles = new Map();
let heardAt;

const isShard = (group) => /^\d/.test(group.name);
const title = (group) =>
  ({ main: "Main", verifiers: "Verifiers" })[group.name] ?? `Shard ${group.name}`;
const isLeaderless = (group) => !group.leader && group.name !== "verifiers";
const isWell = (member) => member.state === "leading" || member.state === "healthy";
const isTight = (gauge) => gauge && gauge.used >= TIGHT * gauge.limit;

export function showOverview(overview) {
  heardAt = new Date();
  if (overview.traffic) history.push(overview.traffic);
  history.splice(0, history.length - POINTS);
  byId("live").classList.remove("stale");
  fill(byId("ledger"), `ledger ${overview.ledger_id.slice(0, 12)}`);
  showVerdict(overview);
  fill(byId("figures"), figures(overview));
  showTiles(overview.groups);
  const limits = overview.limits.map(limit);
  fill(byId("limits"), limits.length ? limits : el("p.quiet", "Nothing is above 1% of its limit."));
}

export function showSilence(error) {
  byId("live").classList.add("stale");
  const since = heardAt ? `What is below is from ${heardAt.toLocaleTimeString()}.` : "";
  const advice = el("p.quiet", `Any other node serves the console too. ${since}`);
  fill(
    byId("verdict"),
    el("h1.bad", "This node does not answer"),
    advice,
    error.status && el("p.bad", error.message),
  );
}

/** Each is a severity, a group and a sentence. The worst come first. */
function troubles({ groups, supply, is_cut_off, limits = [] }) {
  const found = [];
  const note = (when, ...trouble) => when && found.push(trouble);
  note(is_cut_off, "bad", "main", "Most nodes do not answer this one. See what another says.");
  note(supply && !supply.holds, "bad", "main", "The anchored totals do not add up to the supply.");
  for (const group of groups) {
    const [name, said] = [group.name, title(group)];
    note(isLeaderless(group), "bad", name, `${said} has no leader.`);
    note(
      group.proof_lag >= LONG_LAG,
      "warn",
      name,
      `${said} has ${group.proof_lag} blocks waiting to be anchored.`,
    );
    note(
      isTight(group.backlog),
      "warn",
      name,
      `${said} has a long channel: another shard is slow to credit.`,
    );
    for (const member of group.members) {
      const reached = limits.filter((it) => it.node === member.name && it.used >= it.limit);
      reached.forEach((it) => note(true, "bad", name, `${member.name} has reached ${it.name}.`));
      member.alarms.forEach((alarm) => note(true, "bad", name, `${member.name}: ${alarm}.`));
      note(!isWell(member), "warn", name, `${member.name} is ${member.state}.`);
    }
  }
  return ["bad", "warn"].flatMap((severity) => found.filter(([it]) => it === severity));
}

function showVerdict(overview) {
  const members = overview.groups.flatMap((group) => group.members);
  const up = members.filter((member) => member.state !== "down").length;
  const found = troubles(overview);
  const severity = found[0]?.[0] ?? "good";
  const headline = {
    good: "All is well",
    warn: "Running, but worth a look",
    bad: "Needs attention",
  };
  const shards = count(overview.groups.filter(isShard).length, "shard");
  const notes = found
    .slice(0, NOTES)
    .map(([it, name, text]) => el(`li.${it}`, link(`shard/${name}`, text)));
  fill(
    byId("verdict"),
    el(`h1.${severity}`, headline[severity]),
    el("p.quiet", `${shards} · ${up} of ${members.length} nodes up`),
    found.length > 0 &&
      el("ul", notes, found.length > NOTES && el("li", `and ${found.length - NOTES} more`)),
  );
}

function figures({ traffic, supply }) {
  const card = (name, value, ...rest) => el("div.card", el("h3", name), value, rest);
  const wait = (name, key) => {
    const [median, worst] = traffic?.[key] ?? [];
    const value = el("p.figure", duration(worst), el("small", `p99 · median ${duration(median)}`));
    return card(
      name,
      value,
      chart((it) => it[key][1]),
    );
  };
  const rate = el("p.figure", whole(traffic?.per_second), el("small", "a second"));
  return [
    card(
      "Payments",
      rate,
      chart((it) => it.per_second),
    ),
    wait("Wait until acknowledged", "acknowledged_ms"),
    wait("Wait until final", "final_ms"),
    card("Supply", supplyCheck(supply)),
  ];
}

function supplyCheck(supply) {
  if (!supply) return [el("p.figure", NOTHING), el("p.quiet", "The main shard does not answer.")];
  const row = (name, amount) => [el("dt", name), el("dd", money(amount))];
  const verdict = supply.holds ? "Adds up" : el("span.bad", "Does not add up");
  return [
    el("p.figure", verdict, el("small", `at height ${whole(supply.anchored_height)}`)),
    el(
      "dl",
      row("balances", supply.balances),
      row("in flight", supply.in_flight),
      row("supply", supply.supply),
      Number(supply.lent) > 0 ? row("lent", supply.lent) : [],
    ),
  ];
}

/** The recent values as bars, newest on the right, on a scale that starts at zero. */
function chart(pick) {
  const values = Array.from(
    { length: POINTS },
    (_, index) => history[history.length - POINTS + index],
  );
  const heights = values.map((traffic) => (traffic && pick(traffic)) ?? 0);
  const top = Math.max(...heights) || 1;
  return el(
    "div.chart",
    heights.map((height) => sized("height", height / top)),
  );
}

function sized(dimension, share) {
  const bar = el("i");
  bar.style[dimension] = `${100 * Math.min(share, 1)}%`;
  return bar;
}

function seat(member) {
  const mark = el(`i.seat.${SEATS[member.state] ?? "catching"}`);
  return Object.assign(mark, { role: "img", title: `${member.name} is ${member.state}` });
}

function showTiles(groups) {
  const shown = groups.map((group) => {
    const tile = tiles.get(group.name) ?? link(`shard/${group.name}`);
    tiles.set(group.name, tile);
    tile.className = `tile ${troubles({ groups: [group] })[0]?.[0] ?? ""}`;
    const head = el("div", el("b", title(group)), el("span.seats", group.members.map(seat)));
    return fill(tile, head, el("div.facts", facts(group)));
  });
  const grid = byId("shards");
  const isSame = shown.length === grid.children.length && shown.every((it) => it.parentNode);
  if (!isSame) fill(grid, shown);
}

function facts(group) {
  const fact = (value, name, isHigh) =>
    el(isHigh ? "span.warn" : "span", el("b", whole(value)), name);
  if (isLeaderless(group))
    return el(
      "span.bad",
      el("b", "No leader"),
      isShard(group) ? "takes no payments" : "anchors nothing",
    );
  if (group.name === "verifiers") return fact(group.members.length, "besides the main five");
  if (group.name === "main")
    return fact(Math.max(...group.members.map((it) => it.height)), "anchored height");
  return [
    fact(group.traffic?.per_second, "a second"),
    fact(group.proof_lag, "lag", group.proof_lag >= LONG_LAG),
    fact(group.backlog?.used, "backlog", isTight(group.backlog)),
  ];
}

function limit(gauge) {
  const share = gauge.used / Math.max(gauge.limit, 1);
  return el(
    "div.limit",
    el("div", el("code", gauge.name), el("b", `${Math.round(100 * share)}%`)),
    el(isTight(gauge) ? "div.bar.warn" : "div.bar", sized("width", share)),
    el("p.quiet", `${whole(gauge.used)} of ${whole(gauge.limit)} at ${gauge.node}`),
  );
}

export function shardDetail({ groups }, name) {
  const group = groups.find((it) => it.name === name);
  if (!group) return el("p.bad", `There is no shard ${name}.`);
  const row = (member) => [
    el("span.member", seat(member), member.name),
    member.state,
    whole(member.term),
    whole(member.height),
    [member.why, ...member.alarms].filter(Boolean).join("; "),
  ];
  const [acknowledged, final] = ["acknowledged_ms", "final_ms"].map((key) =>
    duration(group.traffic?.[key][1]),
  );
  return [
    el("h2", title(group)),
    group.traffic?.per_second > 0 &&
      el("p.quiet", `At p99, acknowledged in ${acknowledged} and final in ${final}.`),
    table(["Member", "State", ">Term", ">Height", "Notes"], group.members.map(row)),
  ];
}
