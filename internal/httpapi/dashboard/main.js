import { byId, html, count, duration } from "./dom.js";
import { GRADES, sight, forgetSightings, measure } from "./lag.js";
import { drawTopology } from "./topology.js";
import { drawChart } from "./chart.js";
import { rowsOf, drawChanges, shortRef } from "./changes.js";

const RECENT_ROWS = 17, LIFE_ROWS = 200, LIFE_POSITIONS = 500000, MOST_FINDINGS = 100;

let nodes = [], chosen = null, recent = [], epoch = null;
// The branch whose life is shown: {database, ref, after, rows}.
let branch = null;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function get(path, query = {}) {
  const response = await fetch(`${location.origin}${path}?${new URLSearchParams(query)}`, { signal: AbortSignal.timeout(20e3) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

// extent asks where the node's log begins and ends, and for none of it.
const extent = () => get("/v1/log", { after: Number.MAX_SAFE_INTEGER });

function showHealth(grade, text, findings) {
  Object.assign(byId("health"), { className: grade, textContent: text });
  byId("findings").replaceChildren(...findings.slice(0, MOST_FINDINGS).map((finding) =>
    html("li", { class: finding.fault ? "failing" : "silent" }, html("b", {}, finding.kind), " ", finding.detail)));
}

function showStatus({ healthy, findings, node, cluster }) {
  const faults = findings.filter((finding) => finding.fault).length;
  showHealth(healthy ? "current" : "failing", healthy ? "healthy" : `${count(faults)} ${faults === 1 ? "problem" : "problems"}`, findings);
  const head = cluster ?? node;
  if (head.epoch !== epoch) forgetSightings();
  epoch = head.epoch;
  sight(head.position);
  nodes = (cluster?.nodes ?? [{ ...node, age_ns: 0 }]).map(measure).sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const figures = {
    "Position": count(head.position),
    "Branches and tags": count(node.refs),
    "Nodes ready": `${count(nodes.filter((n) => n.state === "ready" && n.grade !== "silent").length)} of ${count(nodes.length)}`,
    "Leader": cluster?.leader ?? "unknown",
    [cluster ? `Floor, held by ${cluster.floor_held_by || "min_history"}` : "Floor"]: count(head.floor),
    "Epoch": head.epoch,
    "Seen from": node.name,
  };
  byId("figures").replaceChildren(...Object.entries(figures).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
  drawChart(byId("chart"), nodes.filter((n) => n.role !== "primary" && n.grade !== "silent").map((n) => n.lag));
  showNodes();
}

function showNodes() {
  const last = branch?.rows[0];
  drawTopology(byId("topology"), nodes, chosen, last?.position ?? 0);
  const node = nodes.find((n) => n.name === chosen);
  if (node) {
    const links = (node.upstreams ?? []).map((u) => `${u.name || u.address} (${u.following ? "following" : u.connected ? "spare" : "down"})`);
    byId("detail").textContent = [
      `${node.name}: ${node.grade === "silent" ? "silent" : node.state}`, `position ${count(node.position)}`, `lag ${duration(node.lag)}`,
      node.staleness_ns < 0 ? "no proof yet" : `last proof ${duration((node.staleness_ns + node.age_ns) / 1e6)} old`,
      `${count(Math.round(node.disk_bytes / 2 ** 20))} MiB on disk`, `version ${node.version}`, `SQL ${node.sql}`, `HTTP ${node.http}`, ...links,
    ].join(" · ");
  }
  if (last) {
    const followers = nodes.filter((n) => n.role !== "primary"), reached = followers.filter((n) => n.position >= last.position);
    const incarnations = new Set(branch.rows.map((row) => row.incarnation).filter(Boolean)).size;
    byId("travel").textContent = `Incarnations since position ${count(branch.after)}: ${incarnations}. The last change (${last.kind}) is ` +
      `reported on ${count(reached.length)} of ${count(followers.length)} relays and replicas; the others are faded above.`;
  }
}

// followBranch reads one branch's changes until another is picked.
async function followBranch(database, ref) {
  byId("database").value = database;
  byId("branch").value = shortRef(ref);
  byId("travel").textContent = "Reading the log.";
  const mine = branch = { database, ref, rows: [] };
  try {
    const { oldest, position } = await extent();
    let after = mine.after = Math.max(oldest, position - LIFE_POSITIONS);
    for (;;) {
      const page = await get("/v1/log", { after, database, ref });
      if (branch !== mine) return;
      mine.rows = [...rowsOf(page.events, LIFE_ROWS), ...mine.rows].slice(0, LIFE_ROWS);
      drawChanges(byId("life"), mine.rows, false);
      showNodes();
      after = page.next;
      if (after < page.position) continue;
      if (mine.rows.length === 0) byId("travel").textContent = `No change to this branch since position ${count(mine.after)}.`;
      await sleep(1000);
    }
  } catch (error) {
    if (branch !== mine) return;
    branch = null;
    byId("travel").textContent = error.message;
  }
}

async function followChanges() {
  for (;; await sleep(2000)) {
    try {
      const { oldest, position, epoch } = await extent();
      recent = [];
      byId("feed-state").textContent = "";
      for (let after = Math.max(oldest, position - RECENT_ROWS); ; await sleep(100)) {
        const page = await get("/v1/log", { after, epoch, wait: "10s" });
        sight(page.position);
        recent = [...rowsOf(page.events, RECENT_ROWS), ...recent].slice(0, RECENT_ROWS);
        if (!byId("changes").matches(":hover")) drawChanges(byId("changes"), recent, true); // rows hold still under the pointer
        after = Math.max(page.next, page.position - RECENT_ROWS);
      }
    } catch (error) {
      byId("feed-state").textContent = error.message;
    }
  }
}

async function followStatus() {
  for (;; await sleep(1000)) {
    try {
      showStatus(await get("/v1/status"));
    } catch (error) {
      showHealth("silent", "no answer", [{ fault: true, kind: "unreachable", detail: `${error.message}; what is below may be old` }]);
    }
  }
}

byId("legend").append(...GRADES.flatMap(([grade, meaning]) => [html("i", { class: `key ${grade}` }), meaning]));
byId("topology").addEventListener("pointerdown", ({ target }) => {
  chosen = target.dataset.name ?? chosen;
  showNodes();
});
byId("changes").addEventListener("click", ({ target: { dataset } }) => dataset.ref && followBranch(dataset.database, dataset.ref));
byId("pick").addEventListener("submit", (event) => {
  event.preventDefault();
  followBranch(byId("database").value, byId("branch").value);
});
followStatus();
followChanges();
