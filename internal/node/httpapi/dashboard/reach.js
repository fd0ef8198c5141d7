// Which nodes have one change, by name.

import { byId, html, show } from "./dom.js";
import { linkTo, nodeLinks, route } from "./route.js";
import { count } from "./words.js";

// drawReach shows the position in the address, or else a branch's last change, which is {position, kind} or null.
// It returns the names of the nodes that are not known to have it.
export function drawReach({ cluster, nodes }, lastChange) {
  const asked = route().position,
    position = asked === undefined ? lastChange?.position : Number(asked);
  const say = (...content) => {
    show(
      byId("reach"),
      asked === undefined ? "" : html("a", { href: linkTo({ position: "" }) }, "Clear"),
      " ",
      ...content,
    );
    return new Set();
  };
  if (position === undefined && route().branch) return say("The branch's last change is not known.");
  if (position === undefined) return say("Choose a position or a branch to see which nodes lack its change.");
  if (!Number.isSafeInteger(position) || position < 0) return say(`“${asked}” is not a position.`);
  const change =
    asked === undefined ? `The last change (${lastChange.kind}, ${count(position)})` : `Position ${count(position)}`;
  if (!cluster) return say(`${change}: which nodes have it is unknown.`);
  if (cluster.holes?.some(({ after, next }) => after < position && position < next))
    return say(`${change} was lost in a promotion.`);
  // A branch's change comes from the log, which is often a moment ahead of the leader's picture.
  if (asked !== undefined && position > cluster.position)
    return say(`${change} is beyond the leader's last report, ${count(cluster.position)}.`);

  const has = (node) => node.position >= position && node.epoch === cluster.epoch && node.state !== "stopped";
  // A node that was current at its last report most likely has the change by now, and would drown those that lack it.
  const pending = nodes.filter((node) => !has(node) && node.grade === "current");
  const others = nodes.filter((node) => !has(node) && node.grade !== "current");
  const lacks = (node) => !node.overdue && node.position < position;
  const list = (title, some) =>
    some.length === 0
      ? ""
      : html(
          "p",
          { "data-key": title },
          html("b", {}, `${title} (${count(some.length)}): `),
          nodeLinks(some.map((node) => node.name)),
        );
  say(
    position > cluster.position
      ? `${change} is newer than the nodes' last reports.`
      : `${change} is reported on ${count(nodes.filter(has).length)} of ${count(nodes.length)} nodes.`,
    pending.length > 0 ? ` ${count(pending.length)} were current, and have yet to report it.` : "",
    list("Lacked it when they last reported", others.filter(lacks)),
    list(
      "Not known to have it",
      others.filter((node) => !lacks(node)),
    ),
  );
  return new Set(others.map((node) => node.name));
}
