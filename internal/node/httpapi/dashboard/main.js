// Draws every panel from one picture, whenever an answer comes, the reader acts, or time passes without an answer.

import { drawChart, followHistory } from "./chart.js";
import { byId } from "./dom.js";
import { countFaults, drawFindings, groupFindings } from "./findings.js";
import { chooseBranch, drawLife } from "./life.js";
import { drawMatches, drawNode, findNodes } from "./node.js";
import { followStatus, picture, trust } from "./picture.js";
import { drawReach } from "./reach.js";
import { drawRecent, followRecent } from "./recent.js";
import { reveal } from "./reveal.js";
import { linkTo, route } from "./route.js";
import { drawSummary } from "./summary.js";
import { drawTopology } from "./topology.js";

const WATCH_MS = 200;

function draw() {
  const now = picture(),
    groups = groupFindings(now.answer?.findings ?? []),
    matches = findNodes(now.nodes);
  chooseBranch(now, draw);
  drawSummary(now, countFaults(groups));
  drawFindings(groups, now);
  drawTopology(now.nodes, drawReach(now, drawLife(now)), new Set(matches));
  drawMatches(matches, now);
  drawNode(now);
  drawChart(now);
  drawRecent(now);
  if (now.answer) reveal();
}

function followAddress() {
  const { database = "", branch = "" } = route();
  [byId("database").value, byId("branch").value] = [database, branch];
  draw();
}

function onSubmit(form, choice) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = linkTo(choice());
  });
}

onSubmit("pick", () => ({
  database: byId("database").value.trim(),
  branch: byId("branch").value.trim(),
  position: "",
}));
onSubmit("find", () => ({ node: findNodes(picture().nodes)[0] ?? "" }));
byId("search").addEventListener("input", draw);
addEventListener("hashchange", followAddress);
addEventListener("visibilitychange", draw);
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input")) return;
  event.preventDefault();
  byId("search").select();
  byId("search").focus();
});
// Nothing else would redraw a page whose node has stopped answering.
setInterval(() => trust() === "live" || draw(), WATCH_MS);

followAddress();
followStatus(draw);
followHistory(() => trust() === "live", draw);
followRecent(() => drawRecent(picture()));
