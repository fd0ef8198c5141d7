// A node's lag is the age of the oldest change that it lacked when it last reported. Entries and the leader's picture
// are dated by the primaries, so neither this browser's clock nor the time at which the page was opened counts.

import { get } from "./api.js";
import { duration } from "./words.js";

export const LATE_MS = 2000;

const KEPT_TIMES = 20000,
  LOOKUPS_PER_PICTURE = 8,
  CLOSE_ENOUGH_MS = 250;

// Timeline has times of some positions, in rising order.
class Timeline {
  points = [];

  around(position) {
    const i = this.points.findLastIndex((point) => point.position <= position);
    return { before: this.points[i], after: this.points[i + 1], index: i + 1 };
  }

  // note is also given the position of the entry before, if that is known.
  note(position, time, follows) {
    const { before, index } = this.around(position);
    if (before?.position !== position) this.points.splice(index, 0, { position, time, follows });
    if (this.points.length > 2 * KEPT_TIMES) this.points.splice(1, KEPT_TIMES);
  }
}

// `made` has the times at which entries were made, and `seen` those at which the leader was first seen to have them.
let made = new Timeline(),
  seen = new Timeline();

export function forgetTimes() {
  made = new Timeline();
  seen = new Timeline();
}

export function noteEvents(events) {
  for (const event of events) if (!event.resync) made.note(event.position, Date.parse(event.time), event.after);
}

// headAt is a position that the leader already had at a time.
export const headAt = (time) => seen.points.findLast((point) => point.time <= time)?.position ?? 0;

// nextMade tells when the entry after a position was made or, unless `exact`, a time by which it had been.
function nextMade(position) {
  const { before, after } = made.around(position);
  const exact = after && (after.follows === position || (before && after.time - before.time < CLOSE_ENOUGH_MS));
  const sighted = seen.around(position).after?.time ?? Infinity;
  return { exact: Boolean(exact), time: Math.min(after?.time ?? Infinity, sighted) };
}

// lookUpTimes reads from the log what `measure` needs, for the nodes that are furthest behind first.
export async function lookUpTimes({ node, cluster }) {
  seen.note(cluster.position, cluster.unix_ms);
  const positions = [...new Set(cluster.nodes.map((member) => Math.max(member.position, node.oldest)))]
    .filter((position) => position < node.position && !nextMade(position).exact)
    .sort((a, b) => a - b);
  const patience = AbortSignal.timeout(500);
  await Promise.allSettled(
    positions
      .slice(0, LOOKUPS_PER_PICTURE)
      .map(async (after) =>
        noteEvents((await get("/v1/log", { after, limit: 1, epoch: cluster.epoch }, patience)).events),
      ),
  );
}

// measure gives {ms, exact}, where an inexact lag is a lower bound. A silent node is taken to be where it last was.
export function measure(member, cluster, silent) {
  if (member.age_ns < 0 || member.epoch !== cluster.epoch) return { ms: 0, exact: false };
  if (member.position >= cluster.position) return { ms: 0, exact: true };
  const { time, exact } = nextMade(member.position);
  return { ms: Math.max(0, cluster.unix_ms - (silent ? 0 : member.age_ns / 1e6) - time), exact };
}

export function lagText({ ms, exact }) {
  if (exact) return duration(ms);
  return ms > 0 ? `over ${duration(ms)}` : "unknown";
}
