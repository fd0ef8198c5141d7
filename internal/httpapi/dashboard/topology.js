// Each primary and relay has a row: its name at its depth from the primary, and its replicas as squares to the right.

import { svg, count } from "./dom.js";

const CELL = 17, COLUMN = 105, LABEL = 190, ROW_GAP = 11, MARGIN = 12;

const upstreamOf = (node) => {
  const links = node.upstreams ?? [];
  return (links.find((u) => u.following) ?? links[0])?.name;
};

// arrange orders the feeders depth first. Those that hang from no primary, as in a ring that is cut off, come last.
function arrange(nodes) {
  const below = Map.groupBy(nodes, upstreamOf);
  const rows = [], placed = new Set();
  const place = (node, depth) => {
    if (placed.has(node.name)) return;
    const children = below.get(node.name) ?? [];
    const replicas = children.filter((child) => child.role === "replica");
    for (const shown of [node, ...replicas]) placed.add(shown.name);
    rows.push({ node, depth, replicas });
    for (const child of children) place(child, depth + 1);
  };
  for (const node of nodes) if (node.role === "primary") place(node, 0);
  for (const node of nodes) if (node.role === "relay") place(node, 1);
  const loose = nodes.filter((node) => !placed.has(node.name));
  if (loose.length > 0) rows.push({ depth: 1, replicas: loose });
  return rows;
}

// drawTopology fades the nodes whose position is below `needed`.
export function drawTopology(canvas, nodes, chosen, needed) {
  const rows = arrange(nodes);
  const left = Math.max(...rows.map((row) => row.depth)) * COLUMN + LABEL + MARGIN;
  const width = Math.max(canvas.clientWidth, left + 20 * CELL);
  const perLine = Math.floor((width - left - 90) / CELL);
  const mark = (tag, node, place) => svg(tag, {
    ...place, "data-name": node.name,
    class: `node ${node.grade} ${node.name === chosen ? "chosen" : ""} ${node.position < needed ? "lacking" : ""}`,
  }, svg("title", {}, node.name));

  const marks = [], edges = [], spots = new Map();
  let y = MARGIN;
  for (const { node, depth, replicas } of rows) {
    const x = MARGIN + depth * COLUMN;
    if (node) {
      spots.set(node.name, { x, y });
      marks.push(mark("circle", node, { cx: x, cy: y, r: node.role === "primary" ? 9 : 7 }));
    }
    marks.push(svg("text", { x: x + 14, y: y + 4 }, node?.name ?? "following no one",
      svg("tspan", { dx: 6, "fill-opacity": 0.6 }, node?.suffrage ?? "")));
    replicas.forEach((replica, i) => marks.push(mark("rect", replica, {
      x: left + (i % perLine) * CELL, y: y - 7 + Math.floor(i / perLine) * CELL, width: CELL - 3, height: CELL - 3, rx: 3,
    })));
    if (replicas.length > 0) {
      marks.push(svg("text", { class: "quiet", x: left + Math.min(perLine, replicas.length) * CELL + 6, y: y + 4 },
        `${count(replicas.length)} ${replicas.length === 1 ? "replica" : "replicas"}`));
    }
    y += Math.max(1, Math.ceil(replicas.length / perLine)) * CELL + ROW_GAP;
  }
  for (const { node } of rows) {
    for (const link of node?.upstreams ?? []) {
      const from = spots.get(link.name), to = spots.get(node.name);
      if (!from || !link.following && node.name !== chosen) continue;
      edges.push(svg("path", { class: link.following ? "edge" : "edge spare", d: `M${from.x} ${from.y}Q${from.x} ${to.y} ${from.x + 24} ${to.y}H${to.x}` }));
    }
  }
  canvas.setAttribute("viewBox", `0 0 ${width} ${y - ROW_GAP}`);
  canvas.replaceChildren(...edges, ...marks);
}
