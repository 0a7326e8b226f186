// What every view uses: making elements, writing numbers, and asking the node.

export const NOTHING = "–";

/** An element, as in `el("p.quiet", "text")`. Strings become text, and are never read as markup. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, children);
}

/** Replaces what `element` holds. Lists are flattened, and what is absent is left out. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((it) => it || it === 0));
  return element;
}

export const byId = (id) => document.getElementById(id);

export const link = (route, ...children) => Object.assign(el("a", children), { href: `#${route}` });

/** A table. A heading that begins with `>` is of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, column, content) =>
    el(headings[column][0] === ">" ? `${tag}.number` : tag, content);
  const head = el(
    "tr",
    headings.map((it, column) => cell("th", column, it.replace(">", ""))),
  );
  const body = rows.map((row) =>
    el(
      "tr",
      row.map((it, column) => cell("td", column, it)),
    ),
  );
  return el("div.scroll", el("table", el("thead", head), el("tbody", body)));
}

/** A whole number with its thousands marked. Amounts come as strings, and keep every digit. */
export function whole(value) {
  if (value == null) return NOTHING;
  return (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en");
}

export function duration(ms) {
  if (ms == null) return NOTHING;
  return ms < 1000 ? `${ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${(ms / 1000).toFixed(2)} s`;
}

export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;

/** Gives the answer's JSON, or throws an error that has the problem's fields, if there was one. */
export async function ask(path, patienceMs = 15_000) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(patienceMs) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), body, { status: response.status });
  return body;
}
