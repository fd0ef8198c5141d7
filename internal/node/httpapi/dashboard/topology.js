// Each primary and relay has a row, at its depth from the primary, with the replicas that follow it beside it.

import { byId, html, show } from "./dom.js";
import { GRADES } from "./picture.js";
import { linkTo, route } from "./route.js";
import { plural } from "./words.js";

const MOST_INDENTS = 6;

export const followed = (node) => node.upstreams?.find((upstream) => upstream.following);

const upstreamOf = (node) => (followed(node) ?? node.upstreams?.[0])?.name;

// arrange orders the feeders depth first. Those that hang from no primary, as in a ring that is cut off, come last.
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

// drawTopology marks the nodes in `lacking` and in `matching`, which are sets of names.
export function drawTopology(nodes, lacking, matching) {
  const rows = arrange(nodes),
    chosen = route().node;
  // The whole map is one stop for the Tab key, and the arrows move within it.
  const stop = [document.activeElement?.dataset.name, chosen, (rows[0]?.node ?? nodes[0])?.name].find((name) =>
    nodes.some((node) => node.name === name),
  );
  const mark = (node, label) => {
    const traits = Object.entries({
      lacking: lacking.has(node.name),
      borrowing: followed(node)?.borrowed,
      filling: node.whole < node.position,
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
          { class: "feeder" },
          html("span", { class: "indent" }, depth > 0 ? `${"  ".repeat(Math.min(depth, MOST_INDENTS) - 1)}└` : ""),
          node ? mark(node, node.name) : "upstream unknown",
          html("span", { class: "quiet" }, node?.grade === "unknown" ? "" : (node?.suffrage ?? "")),
        ),
        html(
          "div",
          { class: "replicas" },
          ...replicas.map((replica) => mark(replica, replica.name.replace(/^replica-(?=\d+$)/, ""))),
          html("span", { class: "quiet" }, replicas.length > 0 ? plural(replicas.length, "replica") : ""),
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
    "current borrowing": "borrowed upstream",
    "current filling": "still fetching data",
  }).map(([look, meaning]) => html("span", {}, html("i", { class: `key ${look}` }), meaning)),
);
