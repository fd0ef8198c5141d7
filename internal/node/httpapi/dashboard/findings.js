// Findings are grouped by the node that causes them, and the rest by their kind, so one fault takes one line.

import { byId, html, show } from "./dom.js";
import { nodeLink, nodeLinks } from "./route.js";
import { compareNames, count, plural } from "./words.js";

const MOST_DETAILS = 20,
  MOST_NAMES = 8;

const EFFECTS = {
  silent: "silent",
  not_ready: "not ready",
  unreachable: "unable to reach it",
  fork: "cut off by a fork",
  borrowed_upstream: "on a borrowed upstream",
};

const namesOf = (findings) => [...new Set(findings.map((f) => f.node).filter(Boolean))].sort(compareNames);

// groupFindings gives {key, cause, findings, fault}: faults first, and then those with a cause.
export function groupFindings(findings) {
  const causeOf = new Map(findings.filter((f) => f.cause && f.fault).map((f) => [f.node, f.cause]));
  const rootOf = (name) => causeOf.get(name) ?? name;
  const causes = new Set(findings.filter((f) => f.cause).map((f) => rootOf(f.cause)));
  const blame = (f) => (f.cause ? rootOf(f.cause) : causes.has(f.node) ? f.node : "");
  const groups = Map.groupBy(findings, (f) => (blame(f) ? `node ${blame(f)}` : `kind ${f.kind} ${f.fault}`));
  return [...groups]
    .map(([key, all]) => ({ key, cause: blame(all[0]), findings: all, fault: all.some((f) => f.fault) }))
    .sort((a, b) => b.fault - a.fault || !a.cause - !b.cause || compareNames(a.key, b.key));
}

// countFaults counts all that one node causes as one. What is only unknown is no problem yet.
export const countFaults = (groups) =>
  groups
    .filter((group) => group.fault && group.findings[0].kind !== "unheard")
    .reduce((sum, group) => sum + (group.cause ? 1 : group.findings.length), 0);

function headline({ cause, findings }) {
  if (!cause) {
    const names = namesOf(findings),
      more = names.length > MOST_NAMES ? ` and ${count(names.length - MOST_NAMES)} more` : "";
    return [html("b", {}, findings[0].kind), ` ${names.slice(0, MOST_NAMES).join(", ") || findings[0].detail}${more}`];
  }
  const own = findings.find((f) => f.node === cause),
    below = findings.filter((f) => f.node !== cause);
  const effects = [...Map.groupBy(below, (f) => f.kind)]
    .sort(([a], [b]) => compareNames(a, b))
    .map(([kind, alike]) => `${plural(namesOf(alike).length, "node")} ${EFFECTS[kind] ?? kind}`);
  return [
    html("b", {}, cause),
    own ? ` is ${EFFECTS[own.kind] ?? `in trouble (${own.kind})`}. Because of it` : "",
    `: ${effects.join(", ")}.`,
  ];
}

function entry(group) {
  const { key, cause, findings, fault } = group,
    attributes = { "data-key": key, class: fault && findings[0].kind !== "unheard" ? "failing" : "silent" };
  if (findings.length === 1 && !cause) {
    const [{ kind, detail, node }] = findings;
    return html("li", attributes, html("b", {}, kind), ` ${detail} `, node ? nodeLink(node) : "");
  }
  const details = findings.toSorted((a, b) => (b.node === cause) - (a.node === cause)).slice(0, MOST_DETAILS);
  const more = findings.length - details.length;
  return html(
    "li",
    attributes,
    html(
      "details",
      {},
      html("summary", {}, ...headline(group)),
      nodeLinks(namesOf(findings)),
      ...details.map(({ detail }) => html("p", {}, detail)),
      html("p", {}, more > 0 ? `${count(more)} more. Choose a node for its own.` : ""),
    ),
  );
}

const transferEntry = ({ refs, have, live }) =>
  html(
    "li",
    { class: "move" },
    html("b", {}, "transfer"),
    ` A big commit to ${refs?.join(", ") ?? "many refs"} is on its way: `,
    `${count(have)} of ${count(live)} followers have it.`,
  );

export function drawFindings(groups, { cluster }) {
  show(byId("findings"), ...groups.map(entry), ...(cluster?.transfers ?? []).map(transferEntry));
}
