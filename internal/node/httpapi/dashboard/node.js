// Finding one node by its name, and all that is known of it.

import { byId, html, show, terms } from "./dom.js";
import { lagText } from "./lag.js";
import { linkTo, nodeLink, nodeLinks, route } from "./route.js";
import { count, duration, plural, utc } from "./words.js";

const MOST_MATCHES = 12;

// findNodes lists the names that contain the search text, the closest first.
export function findNodes(nodes) {
  const text = byId("search").value.trim().toLowerCase();
  const names = text ? nodes.map((node) => node.name).filter((name) => name.toLowerCase().includes(text)) : [];
  return names.sort((a, b) => a.length - b.length);
}

export function drawMatches(names, { cluster }) {
  const text = byId("search").value.trim(),
    among = cluster ? "" : " among those last known";
  show(
    byId("matches"),
    text ? `${plural(names.length, "node")}${among} ` : "",
    nodeLinks(names.slice(0, MOST_MATCHES)),
  );
}

function wholeness({ whole, position, partial }) {
  if (whole === 0 && position > 0) return "still fetching";
  if (whole < position) return `still fetching; last whole at ${count(whole)}`;
  return partial ? "has the refs that it keeps" : "has all the data";
}

function upstream({ name, address, following, connected, borrowed }) {
  const use = following ? "following" : connected ? "connected" : "down";
  return html("span", {}, name ? nodeLink(name) : address, ` (${use}${borrowed ? ", borrowed" : ""}) `);
}

function account(node) {
  return {
    Position: count(node.position),
    Data: wholeness(node),
    Upstreams: node.upstreams?.map(upstream) ?? "",
    Disk: `${count(Math.round((node.disk_bytes + node.cache_bytes) / 2 ** 20))} MiB`,
    Version: node.version,
    SQL: node.sql,
    HTTP: node.http,
  };
}

function condition(node, { cluster, answeredAt }) {
  if (!cluster) return { State: `unknown; the rest is as last heard, when it was ${node.state}` };
  if (node.age_ns < 0) return { State: "silent; this leader has never heard from it" };
  if (node.overdue) {
    const lag = node.lag.ms > 0 ? `${lagText(node.lag)}, unless it has caught up unheard` : "unknown";
    const since = `${utc((cluster.unix_ms || answeredAt) - node.age_ns / 1e6)} UTC`;
    return { State: `silent since ${since}; the rest is as last heard`, Lag: lag };
  }
  const proof = node.staleness_ns < 0 ? "none yet" : `${duration((node.staleness_ns + node.age_ns) / 1e6)} old`;
  return { State: node.state, Lag: lagText(node.lag), "Last proof": proof };
}

export function drawNode(picture) {
  const name = route().node,
    node = picture.nodes.find((candidate) => candidate.name === name);
  if (!node) {
    const absent = picture.cluster
      ? `${name} is not a member of the cluster. It may have been forgotten.`
      : `${name}: unknown.`;
    show(byId("detail"), name ? absent : "Choose a node for its details.");
    return;
  }
  const findings = picture.answer.findings.filter((finding) => finding.node === name && picture.trust !== "old");
  show(
    byId("detail"),
    html("a", { class: "close", href: linkTo({ node: "" }) }, "Close"),
    html("dl", {}, ...terms({ Node: name, ...condition(node, picture), ...(node.age_ns < 0 ? {} : account(node)) })),
    ...findings.map(({ kind, detail }) => html("p", {}, html("b", {}, kind), ` ${detail}`)),
  );
}
