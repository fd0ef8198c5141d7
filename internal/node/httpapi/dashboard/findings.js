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

function listNames(findings) {
  const names = namesOf(findings),
    more = names.length > MOST_NAMES ? ` and ${count(names.length - MOST_NAMES)} more` : "";
  return names.slice(0, MOST_NAMES).join(", ") + more;
}

// headline leads with the cause only if that has a fault itself. Otherwise it may be healthy, as just after a pause.
function headline({ cause, findings }) {
  if (!cause) return [html("b", {}, findings[0].kind), ` ${listNames(findings) || findings[0].detail}`];
  const own = findings.find((f) => f.node === cause && f.fault),
    below = findings.filter((f) => f.node !== cause);
  const kinds = [...Map.groupBy(below, (f) => f.kind)].sort(([a], [b]) => compareNames(a, b));
  if (!own) {
    const effect = (kind) =>
      kind === "unreachable" ? `unable to reach ${cause}` : `${EFFECTS[kind] ?? kind}, below ${cause}`;
    return kinds.flatMap(([kind, alike]) => [html("b", {}, listNames(alike)), `: ${effect(kind)}. `]);
  }
  const effects = kinds.map(([kind, alike]) => `${plural(namesOf(alike).length, "node")} ${EFFECTS[kind] ?? kind}`);
  const state = EFFECTS[own.kind] ?? `in trouble (${own.kind})`;
  return [html("b", {}, cause), ` is ${state}. Because of it: ${effects.join(", ")}.`];
}

// sentence makes a link of the node's name, with which most details begin.
function sentence({ node, detail }) {
  if (!node) return [detail];
  return [nodeLink(node), detail.startsWith(`${node} `) ? detail.slice(node.length) : `: ${detail}`];
}

function entry(group) {
  const { key, cause, findings, fault } = group,
    attributes = { "data-key": key, class: fault && findings[0].kind !== "unheard" ? "failing" : "silent" };
  if (findings.length === 1 && !cause) {
    return html("li", attributes, html("b", {}, findings[0].kind), " ", ...sentence(findings[0]));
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
