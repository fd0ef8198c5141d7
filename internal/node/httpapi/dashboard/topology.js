// Each primary and relay has a row, at its depth from the primary, with the replicas that follow it beside it.

import { byId, html, show } from "./dom.js";
import { isIdle, nanoseconds, worstText } from "./lag.js";
import { feedsOf, GRADES } from "./picture.js";
import { linkTo, route } from "./route.js";
import { compareNames, plural } from "./words.js";

const MOST_INDENTS = 6;

const followed = (node) => node.upstreams?.find((upstream) => upstream.following);

// moved says that a node follows another upstream than the first that it lists.
const moved = (node) => !node.overdue && followed(node) && (followed(node).borrowed || !node.upstreams[0].following);

const upstreamOf = (node) => (followed(node) ?? node.upstreams?.[0])?.name;

// arrange orders the distributors depth first. Those with no path to a primary, as in a cut-off ring, come last.
function arrange(nodes) {
  const below = Map.groupBy(nodes, upstreamOf);
  const rows = [],
    placed = new Set();
  const place = (node, depth) => {
    if (placed.has(node.name)) return;
    const children = below.get(node.name) ?? [];
    const replicas = children.filter((child) => child.role === "replica");
    for (const shown of [node, ...replicas]) placed.add(shown.name);
    rows.push({ node, depth, replicas });
    for (const child of children) place(child, depth + 1);
  };
  for (const node of nodes) if (node.role === "primary") place(node, 0);
  for (const node of nodes) if (node.role === "relay") place(node, 0);
  const loose = nodes.filter((node) => !placed.has(node.name));
  if (loose.length > 0) rows.push({ depth: 0, replicas: loose });
  return rows;
}

const isMeasured = (node) => node?.lag && !isIdle(node.lag);

// delays gives the worst lag among some nodes, and the worst that a link to one of them and one itself adds.
function delays(some) {
  const worst = (of) => some.reduce((a, b) => (of(b) > of(a) ? b : a));
  if (!some.some(isMeasured)) return "";
  const { lag } = worst((node) => (isMeasured(node) ? node.lag.worst_ns : -1)),
    { hop } = worst((node) => node.hop?.link_ns ?? -1),
    own = Math.max(...some.map((node) => (node.overdue ? 0 : (node.own_delay_ns ?? 0))));
  return [`lag ${worstText(lag)}`, hop && `link ${nanoseconds(hop.link_ns)}`, own && `own ${nanoseconds(own)}`]
    .filter(Boolean)
    .join(", ");
}

// caption counts a row's replicas and those that have left it, and names the other feeds of both it and them.
function caption(distributor, replicas, nodes) {
  const left = nodes.filter((node) => moved(node) && distributor && node.upstreams[0].name === distributor.name).length;
  const others = (some) => [...new Set(some.flatMap((node) => feedsOf(node).slice(1)))].sort(compareNames).join(", ");
  const also = others(replicas) && `, also fed by ${others(replicas)}`;
  return [
    replicas.length > 0 && `${plural(replicas.length, "replica")}${also}`,
    delays(replicas.filter((replica) => !replica.silent)),
    left > 0 && `${plural(left, "follower")} left it`,
    others([distributor]) && `${distributor.name} is also fed by ${others([distributor])}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

// drawTopology marks the nodes in `lacking` and in `matching`, which are sets of names.
export function drawTopology(nodes, lacking, matching) {
  const rows = arrange(nodes),
    chosen = route().node,
    feedsOfChosen = feedsOf(nodes.find((node) => node.name === chosen));
  // The whole map is one stop for the Tab key, and the arrows move within it.
  const stop = [document.activeElement?.dataset.name, chosen, (rows[0]?.node ?? nodes[0])?.name].find((name) =>
    nodes.some((node) => node.name === name),
  );
  const mark = (node, label) => {
    const traits = Object.entries({
      lacking: lacking.has(node.name),
      borrowing: followed(node)?.borrowed,
      moved: moved(node),
      partial: node.partial,
      filling: node.filling,
      feeding: feedsOfChosen.includes(node.name),
      matching: matching.has(node.name),
      chosen: node.name === chosen,
    })
      .filter(([, holds]) => holds)
      .map(([trait]) => trait);
    const description = [node.name, node.grade, ...traits].join(", ");
    return html(
      "a",
      {
        "data-key": `node ${node.name}`,
        "data-name": node.name,
        href: linkTo({ node: node.name }),
        title: description,
        "aria-label": description,
        class: ["node", node.grade, ...traits].join(" "),
        tabindex: node.name === stop ? 0 : -1,
      },
      label,
      node.filling ? html("progress", node.share === undefined ? {} : { value: node.share.toFixed(2) }) : "",
    );
  };
  show(
    byId("topology"),
    ...rows.map(({ node, depth, replicas }) =>
      html(
        "div",
        { "data-key": `row ${node?.name ?? ""}` },
        html(
          "div",
          { class: "distributor" },
          html("span", { class: "indent" }, depth > 0 ? `${"  ".repeat(Math.min(depth, MOST_INDENTS) - 1)}└` : ""),
          node ? mark(node, node.name) : "upstream unknown",
          html("span", { class: "quiet" }, node?.grade === "unknown" ? "" : (node?.suffrage ?? "")),
        ),
        html("div", { class: "quiet delays" }, delays([node])),
        html(
          "div",
          { class: "replicas" },
          ...replicas.map((replica) => mark(replica, replica.name.replace(/^replica-(?=\d+$)/, ""))),
          html("span", { class: "quiet" }, caption(node, replicas, nodes)),
        ),
      ),
    ),
  );
}

function moveFocus(event) {
  const marks = [...byId("topology").querySelectorAll(".node")],
    at = marks.indexOf(event.target);
  const row = event.target.closest("#topology > div");
  const target = {
    ArrowLeft: marks[at - 1],
    ArrowRight: marks[at + 1],
    Home: marks[0],
    End: marks.at(-1),
    ArrowUp: row?.previousSibling?.querySelector(".node"),
    ArrowDown: row?.nextSibling?.querySelector(".node"),
  }[event.key];
  if (!target || event.altKey || event.metaKey) return;
  event.preventDefault();
  [event.target.tabIndex, target.tabIndex] = [-1, 0];
  target.focus();
}

byId("topology").addEventListener("keydown", moveFocus);
byId("legend").append(
  ...Object.entries({
    ...GRADES,
    "current lacking": "lacks the change",
    "current moved borrowing": "borrowed upstream",
    "current moved": "left its first upstream",
    "current partial": "keeps only some data",
    "current feeding": "feeds the chosen node",
  }).map(([look, meaning]) => html("span", {}, html("i", { class: `key ${look}` }), meaning)),
  html("span", {}, html("i", { class: "key current" }, html("progress", { value: 0.6 })), "still fetching data"),
);
