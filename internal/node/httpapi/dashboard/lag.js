// How lag is written. The nodes measure it, and the leader sums it up and finds its cause.

import { nodeLink } from "./route.js";
import { duration } from "./words.js";

export const LATE_MS = 2000;

export const nanoseconds = (ns) => duration(ns / 1e6);

// isIdle takes the lag of a node or of the cluster. It says that there was no change to measure.
export const isIdle = (lag) => !lag.entries && !lag.node && !lag.at_least;

export function worstText(lag) {
  if (!lag) return "unknown";
  if (isIdle(lag)) return "none, no changes";
  return `${lag.at_least ? "over " : ""}${nanoseconds(lag.worst_ns)}`;
}

export function lagText(lag) {
  if (!lag?.entries || lag.at_least) return worstText(lag);
  const doubt = lag.doubt_ns >= 1e6 ? ` (± ${nanoseconds(lag.doubt_ns)} if the two directions differ)` : "";
  return `${nanoseconds(lag.mean_ns)}, at worst ${worstText(lag)}${doubt}`;
}

// blame says where the worst lag of the cluster is, and who causes it.
export const blame = (lag) => [
  `${worstText(lag)} on `,
  nodeLink(lag.node),
  "; the largest part arises ",
  ...(lag.via ? ["on the link from ", nodeLink(lag.via), " to "] : ["at "]),
  nodeLink(lag.cause),
  ".",
];
