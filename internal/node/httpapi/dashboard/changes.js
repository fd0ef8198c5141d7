// A table of changes. Its rows hold still while someone points at, selects in or tabs through them, and it says so.

import { html, show } from "./dom.js";
import { linkTo } from "./route.js";
import { brief, count, plural, shortRef, utc } from "./words.js";

// A finger cannot hover, so a touch holds the rows for a while.
const TOUCH_HOLD_MS = 4000;

function summarize(changes, shown) {
  const kinds = [...Map.groupBy(changes, (change) => change.kind)].map(([kind, alike]) => plural(alike.length, kind));
  return `${kinds.join(", ")} at once in ${changes[0].database}; ${count(changes.length - shown)} are not listed`;
}

// rowsOf flattens events into rows, the oldest first, with at most the last `most` changes of each event.
export function rowsOf(events, most = Infinity) {
  return events.flatMap(({ resync, after, gaps = [], changes, position, time }) =>
    [
      ...(resync ? [{ kind: "resync", note: `changes after ${count(after)} were skipped` }] : []),
      ...(!resync && position > after + 1 ? [{ kind: "promotion", note: `a new epoch follows ${count(after)}` }] : []),
      ...gaps.map((database) => ({ kind: "gap", note: `the mirror of ${database} may have merged changes` })),
      ...changes.slice(-most),
      ...(changes.length > most ? [{ kind: "…", note: summarize(changes, most) }] : []),
    ].map((row, i) => ({ ...row, position, time, key: `${position}.${i}` })),
  );
}

export class ChangeTable {
  #table;
  #withBranch;
  #rows = [];
  #pointed = false;
  #touchedAt = 0;
  paused = false;

  constructor(table, withBranch) {
    [this.#table, this.#withBranch] = [table, withBranch];
    table.addEventListener("pointerenter", ({ pointerType }) => {
      this.#pointed = pointerType === "mouse";
    });
    table.addEventListener("pointerleave", () => {
      this.#pointed = false;
    });
    table.addEventListener(
      "touchstart",
      () => {
        this.#touchedAt = Date.now();
      },
      { passive: true },
    );
  }

  get #held() {
    const selection = getSelection();
    return (
      this.paused ||
      this.#pointed ||
      Date.now() - this.#touchedAt < TOUCH_HOLD_MS ||
      this.#table.querySelector(":focus-visible") ||
      (!selection.isCollapsed && this.#table.contains(selection.anchorNode))
    );
  }

  // clear drops even rows that are held, for when they belong to another branch or history.
  clear() {
    this.#rows = [];
  }

  // draw takes rows, the oldest first. It returns a notice if it holds newer ones back.
  draw(rows) {
    if (!this.#held || this.#rows.length === 0) this.#rows = rows.toReversed();
    const titles = [
      "Position",
      "Time (UTC)",
      "Change",
      ...(this.#withBranch ? ["Branch"] : []),
      "Incarnation",
      "Target",
    ];
    show(
      this.#table,
      ...(this.#rows.length === 0
        ? []
        : [
            html("tr", {}, ...titles.map((title) => html("th", { scope: "col" }, title))),
            ...this.#rows.map((row) => this.#draw(row)),
          ]),
    );
    return this.#rows[0]?.key === rows.at(-1)?.key ? "" : "Held still while you read. There are newer changes.";
  }

  #draw({ key, position, time, kind, note, database, ref, incarnation, new_hash: hash = "" }) {
    const link = (choice, text) =>
      html("a", { href: linkTo(choice), "data-reveals": choice.branch ? "branch" : "position" }, text);
    const branch = () =>
      html(
        "td",
        { class: "branch" },
        link({ database, branch: shortRef(ref), position: "" }, `${database}/${shortRef(ref)}`),
      );
    return html(
      "tr",
      { "data-key": key },
      html("td", { title: position }, link({ position }, brief(position))),
      html("td", {}, utc(time)),
      html("td", { class: `kind ${kind}` }, kind),
      ...(note
        ? [html("td", { colspan: this.#withBranch ? 3 : 2, class: "branch" }, note)]
        : [
            ...(this.#withBranch ? [branch()] : []),
            html("td", { title: incarnation }, `#${brief(incarnation, String)}`),
            html("td", { class: "hash", title: hash }, hash.slice(0, 8)),
          ]),
    );
  }
}
