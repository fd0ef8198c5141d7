// Scrolls to the answer to a choice, which on a small screen is far from where the choice was made.

import { byId } from "./dom.js";
import { route } from "./route.js";

const ANSWERS = { node: "detail", position: "reach", branch: "branch-panel" };
// An answer grows while it loads, and so do the panels above it. It is kept in view for this long.
const SETTLE_MS = 2000;

let answered = {},
  target = null,
  until = 0;

// reveal is called after each drawing, once the page has its first status.
export function reveal() {
  const chosen = route(),
    changed = Object.keys(ANSWERS).find((key) => chosen[key] && chosen[key] !== answered[key]);
  answered = chosen;
  if (changed) [target, until] = [byId(ANSWERS[changed]), Date.now() + SETTLE_MS];
  if (Date.now() >= until) return;
  target.scrollIntoView({ block: "nearest" });
  // On a phone a node's details lie over the map, and must not cover that node.
  if (getComputedStyle(target).position === "sticky")
    document.querySelector(".node.chosen")?.scrollIntoView({ block: "nearest" });
}

// A link to what is chosen already changes no address, and must lead to its answer all the same.
addEventListener("click", (event) => {
  const { reveals } = event.target.closest("a")?.dataset ?? {};
  if (reveals) delete answered[reveals];
});
for (const type of ["wheel", "touchmove", "keydown"]) addEventListener(type, () => (until = 0), { passive: true });
