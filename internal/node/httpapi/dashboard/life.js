// The life of one branch: every creation and deletion that the log has, and its latest updates.

import { back, get, isFinal, sleep } from "./api.js";
import { ChangeTable, rowsOf } from "./changes.js";
import { byId, show } from "./dom.js";
import { doubtOf } from "./picture.js";
import { route } from "./route.js";
import { count, plural } from "./words.js";

const MOST_POSITIONS = 500000,
  MOST_ROWS = 300,
  MOST_UPDATES = 3;
// The node refuses with these to go on from a position that was pruned, or that a promotion has undone.
const START_AGAIN = [409, 410];

const isUpdate = (row) => row.kind === "move" || row.kind === "force";

// Life sums up a branch's changes after the position `since`, in bounded memory.
class Life {
  rows = [];
  changes = 0;
  incarnations = 0;
  deletions = 0;
  dropped = false;
  // last is null if no change is known to be the latest.
  last = null;
  #incarnation = 0;

  constructor(since) {
    this.since = since;
  }

  add(row) {
    if (row.kind !== "gap") this.last = row.kind === "resync" ? null : row;
    if (row.incarnation) {
      this.changes++;
      if (row.incarnation !== this.#incarnation) this.incarnations++;
      if (row.kind === "delete") this.deletions++;
      this.#incarnation = row.incarnation;
    }
    this.rows.push(row);
    this.#foldUpdates();
    if (this.rows.length > MOST_ROWS) this.dropped = Boolean(this.rows.shift());
  }

  // A long run of updates would push creations and deletions out of sight, so its earlier ones share a row.
  #foldUpdates() {
    const start = this.rows.findLastIndex((row) => !isUpdate(row)) + 1;
    if (this.rows.length - start <= MOST_UPDATES) return;
    const earlier = this.rows[start - 1]?.folded ?? 0,
      folded = earlier + 1;
    const row = { ...this.rows[start], kind: "…", folded, note: `${plural(folded, "update")} up to here` };
    this.rows.splice(earlier ? start - 1 : start, earlier ? 2 : 1, row);
  }
}

// Reader follows one branch until it is stopped or refused. It carries on after failures.
class Reader {
  answeredAt = Date.now();
  failure = "";
  refusal = "";
  life = null;
  ref = null;
  caughtUp = false;
  #stop = new AbortController();
  #query;
  #epoch;
  #after;

  constructor(database, ref) {
    this.#query = { database, ref };
  }

  stop() {
    this.#stop.abort();
  }

  async follow(redraw) {
    while (!this.#stop.signal.aborted && !this.refusal) {
      const pause = await this.#readPage().catch((error) => {
        this.failure = error.message;
        if (isFinal(error)) this.refusal = error.message;
        if (this.refusal || START_AGAIN.includes(error.status)) [this.life, this.caughtUp] = [null, false];
        return 1000;
      });
      redraw();
      await sleep(pause);
    }
  }

  // readPage returns how long to pause before the next.
  async #readPage() {
    const { signal } = this.#stop;
    if (!this.life?.last) this.ref = await get("/v1/ref", this.#query, signal);
    if (!this.life) {
      this.life = new Life(Math.max(this.ref.oldest, back(this.ref, MOST_POSITIONS)));
      [this.#epoch, this.#after] = [this.ref.epoch, this.life.since];
    }
    const wait = this.caughtUp ? "1s" : "0s";
    const page = await get("/v1/log", { ...this.#query, after: this.#after, epoch: this.#epoch, wait }, signal);
    for (const row of rowsOf(page.events)) this.life.add(row);
    if (page.events.some((event) => event.resync)) this.ref = null;
    const atHead = page.next >= page.position;
    if (atHead) this.#epoch = page.epoch;
    this.#after = page.next;
    this.caughtUp ||= atHead;
    Object.assign(this, { position: Math.min(page.next, page.position), answeredAt: Date.now(), failure: "" });
    return atHead ? 250 : 0;
  }
}

function describe({ life, ref }, { database, branch }) {
  const span = life.since > 0 ? `since position ${count(life.since)}` : "in the whole log";
  const earlier =
    life.since === 0 ? "" : ` Earlier changes ${life.since > ref?.oldest ? "were not read" : "were pruned"}.`;
  const totals =
    `${plural(life.changes, "change")}, ${plural(life.incarnations, "incarnation")} and ` +
    `${plural(life.deletions, "deletion")} ${span}.${earlier}${life.dropped ? " Only the latest are listed." : ""}`;
  if (life.last) return `${database}/${branch} ${life.last.kind === "delete" ? "is deleted" : "exists"}. ${totals}`;
  if (!ref) return "";
  const changes = life.changes > 0 ? totals : `No change to it ${span}.${earlier}`;
  if (ref.incarnation)
    return `${database}/${branch} exists, as #${ref.incarnation} at ${ref.hash.slice(0, 8)}. ${changes}`;
  if (ref.database_exists) return `${database} has no branch “${branch}”. ${changes}`;
  return `There is no database “${database}”. ${changes}`;
}

const table = new ChangeTable(byId("life"), false);
let reader = null,
  subject = "",
  shownLife = null;

// chooseBranch starts afresh if the address names another branch, or the cluster has another history.
export function chooseBranch({ history }, redraw) {
  const { database, branch } = route(),
    wanted = JSON.stringify([database, branch, history]);
  if (wanted === subject) return;
  subject = wanted;
  reader?.stop();
  reader = database && branch ? new Reader(database, branch) : null;
  reader?.follow(redraw);
}

// drawRest counts the rows that are out of sight, since a phone draws no scroll bar.
function drawRest() {
  const { bottom } = byId("life").parentElement.getBoundingClientRect();
  const hidden = [...byId("life").rows].filter((row) => row.getBoundingClientRect().bottom > bottom + 1).length;
  show(byId("life-rest"), hidden > 0 ? `Scroll the list for ${plural(hidden, "earlier row")}.` : "");
}

byId("life").parentElement.addEventListener("scroll", drawRest);

function whyNoLife(doubt) {
  if (!reader) return "Name a branch, or choose one of the recent changes.";
  if (reader.refusal) return `That branch cannot be shown: ${reader.refusal}.`;
  return doubt ? "" : "Reading the log.";
}

// drawLife returns the branch's last change, if that is known for sure.
export function drawLife(picture) {
  const life = reader?.caughtUp ? reader.life : null;
  if (life !== shownLife) table.clear();
  shownLife = life;
  const held = table.draw(life?.rows ?? []),
    doubt = reader && !reader.refusal ? doubtOf(reader, picture) : "";
  const asOf = doubt && life ? `As of position ${count(reader.position)}: ` : "";
  byId("life").classList.toggle("doubted", doubt !== "");
  show(byId("life-state"), doubt || held);
  show(byId("story"), life ? asOf + describe(reader, route()) : whyNoLife(doubt));
  drawRest();
  return doubt ? null : life?.last;
}
