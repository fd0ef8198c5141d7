// The top of the page: one word on the cluster, its figures, and a warning if those cannot be trusted.

import { refusesLogin } from "./api.js";
import { byId, show, terms } from "./dom.js";
import { worstText } from "./lag.js";
import { count, duration, plural, utc } from "./words.js";

function adviceOn({ node }) {
  if (node.role !== "primary") return "There may be an election. If this lasts, open this page on a primary.";
  return (
    "There may be an election. If this lasts, it has no majority: start the missing primaries or mend their links, " +
    "and restart none that runs."
  );
}

function verdict({ trust, answer, answeredAt, failure, nodes }, faults) {
  if (trust === "none") return ["unknown", "connecting", ""];
  if (trust === "old") {
    const shown = answer ? ` What is below is from ${answer.node.name} at ${utc(answeredAt)} UTC.` : "";
    if (refusesLogin(failure)) {
      const advice = "Reload the page to log in again, or ask an admin.";
      return ["unknown", "not logged in", `The node refuses your login: ${failure.message}.${shown} ${advice}`];
    }
    const why = failure?.message ?? "the node does not answer",
      since = `No status for ${duration(Date.now() - answeredAt)}: ${why}.`;
    return ["unknown", "no answer", `${since}${shown} Open this page on another node.`];
  }
  if (trust === "partial") {
    const cause = `${answer.node.name} cannot reach the leader, so the state of the cluster is unknown.`;
    return ["unknown", "partial view", `${cause} ${adviceOn(answer)}`];
  }
  if (faults > 0) return ["failing", plural(faults, "problem"), ""];
  const unheard = nodes.filter((node) => node.unheard).length;
  if (unheard > 0) return ["unknown", `${plural(unheard, "node")} not heard yet`, ""];
  const overdue = nodes.filter((node) => node.overdue).length;
  if (overdue > 0) return ["unknown", `${plural(overdue, "report")} overdue`, ""];
  const late = nodes.filter((node) => node.grade === "late").length;
  return late > 0 ? ["late", `${plural(late, "node")} late`, ""] : ["current", "healthy", ""];
}

// A joined replica that has left by falling silent holds the floor for as long as it could answer reads.
function floorHolder({ floor_held_by: name, nodes }) {
  if (!name) return "min_history";
  return nodes.some((node) => node.name === name) ? name : `${name}, which has left`;
}

export function drawSummary(picture, faults) {
  const { cluster, nodes, answer } = picture,
    [grade, word, warning] = verdict(picture, faults);
  document.body.dataset.trust = picture.trust;
  document.title = `${word} · RelayChain`;
  byId("health").className = grade;
  show(byId("health"), word);
  show(byId("warning"), warning);

  const known = (value) => (cluster ? value() : "unknown");
  const ready = nodes.filter((node) => node.state === "ready" && !node.silent && !node.unheard),
    awaited = nodes.filter((node) => node.unheard && !node.silent).length;
  show(
    byId("figures"),
    ...terms({
      "Nodes ready": known(() => `${awaited > 0 ? "at least " : ""}${count(ready.length)} of ${count(nodes.length)}`),
      "Worst lag": known(() => worstText(cluster.lag)),
      Position: known(() => count(cluster.position)),
      "Branches and tags": known(() => count((nodes.find((node) => node.name === cluster.leader) ?? answer.node).refs)),
      Leader: known(() => cluster.leader),
      Floor: known(() => `${count(cluster.floor)}, by ${floorHolder(cluster)}`),
      Epoch: known(() => String(cluster.epoch)),
      "Seen from": answer?.node.name ?? "unknown",
    }),
  );
}
