// The top of the page: one word on the cluster, its figures, and a warning if those cannot be trusted.

import { byId, show, terms } from "./dom.js";
import { lagText } from "./lag.js";
import { count, duration, plural, utc } from "./words.js";

// lagsOf gives the worst and the median lag of relays and replicas, silent ones included, or null without any.
export function lagsOf(nodes) {
  const lags = nodes
    .filter((node) => node.role !== "primary")
    .map((node) => node.lag)
    .sort((a, b) => a.ms - b.ms);
  if (lags.length === 0) return null;
  return { worst: { ms: lags.at(-1).ms, exact: lags.every((lag) => lag.exact) }, median: lags[lags.length >> 1] };
}

function verdict({ trust, answer, answeredAt, failure, nodes }, faults) {
  if (trust === "none") return ["unknown", "connecting", ""];
  if (trust === "old") {
    const since = `No status for ${duration(Date.now() - answeredAt)}: ${failure || "the node does not answer"}.`;
    const shown = answer ? ` What is below is from ${answer.node.name} at ${utc(answeredAt)} UTC.` : "";
    return ["unknown", "no answer", `${since}${shown} Open this page on another node.`];
  }
  if (trust === "partial") {
    return [
      "unknown",
      "partial view",
      `${answer.node.name} cannot reach the leader, so the state of the cluster is ` +
        "unknown. There may be an election. If this lasts, open this page on a primary.",
    ];
  }
  if (faults > 0) return ["failing", plural(faults, "problem"), ""];
  const overdue = nodes.filter((node) => node.overdue).length;
  if (overdue > 0) return ["unknown", `${plural(overdue, "report")} overdue`, ""];
  const late = nodes.filter((node) => node.grade === "late").length;
  return late > 0 ? ["late", `${plural(late, "node")} late`, ""] : ["current", "healthy", ""];
}

export function drawSummary(picture, faults) {
  const { cluster, nodes, answer } = picture,
    [grade, word, warning] = verdict(picture, faults);
  document.body.dataset.trust = picture.trust;
  document.title = `${word} · RelayChain`;
  byId("health").className = grade;
  show(byId("health"), word);
  show(byId("warning"), warning);

  const known = (value) => (cluster ? value() : "unknown"),
    lags = lagsOf(nodes);
  const ready = nodes.filter((node) => node.state === "ready" && !node.silent);
  show(
    byId("figures"),
    ...terms({
      "Nodes ready": known(() => `${count(ready.length)} of ${count(nodes.length)}`),
      "Worst lag": known(() => (lags ? lagText(lags.worst) : "no followers")),
      Position: known(() => count(cluster.position)),
      "Branches and tags": known(() => count((nodes.find((node) => node.name === cluster.leader) ?? answer.node).refs)),
      Leader: known(() => cluster.leader),
      Floor: known(() => `${count(cluster.floor)}, by ${cluster.floor_held_by || "min_history"}`),
      Epoch: known(() => count(cluster.epoch)),
      "Seen from": answer?.node.name ?? "unknown",
    }),
  );
}
