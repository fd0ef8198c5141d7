// Lag over the last hour, as the primaries remember it. The scale is logarithmic, so one dead node does not flatten the rest.

import { get, sleep } from "./api.js";
import { byId, show, svg } from "./dom.js";
import { blame, isIdle } from "./lag.js";
import { duration, utc } from "./words.js";

const REFRESH_MS = 5000,
  HEIGHT = 150,
  LEFT = 52,
  TOP = 8,
  BOTTOM = 130,
  LEAST_MS = 1;

let history = { step_ms: 0, points: [] };
// The points are dated by the primaries, whose clock is so far ahead of this browser's.
let aheadMs = 0;

export async function followHistory(isLive, redraw) {
  for (;;) {
    const next = isLive() && (await get("/v1/lag").catch(() => null)); // the top of the page tells of a failure
    if (next?.points) {
      history = next;
      redraw();
    }
    await sleep(next?.points ? REFRESH_MS : 200);
  }
}

export function drawChart({ cluster, answeredAt }) {
  if (cluster) aheadMs = cluster.unix_ms - answeredAt;
  const now = Date.now() + aheadMs,
    canvas = byId("chart"),
    right = canvas.clientWidth - 4;
  const points = [...history.points, cluster?.lag].filter((lag) => lag && !isIdle(lag) && now - lag.unix_ms < 3600e3);
  const peak = points.reduce((worst, lag) => (lag.worst_ns > worst.worst_ns ? lag : worst), points[0]);
  const span = Math.max(1, Math.ceil((now - (points[0]?.unix_ms ?? now)) / 60e3)) * 60e3;
  const decades = Math.ceil(Math.log10(Math.max(1000, (peak?.worst_ns ?? 0) / 1e6) / LEAST_MS));
  const x = (at) => (right - ((now - at) / span) * (right - LEFT)).toFixed(1);
  const y = (lag) => BOTTOM - (Math.log10(Math.max(1, lag / LEAST_MS)) / decades) * (BOTTOM - TOP);
  const label = (text, place) => svg("text", { "text-anchor": "end", ...place }, text);
  // A step without a figure leaves a gap, and a lone point is a dot.
  const stepOf = (lag) => Math.floor(lag.unix_ms / history.step_ms);
  const line = (series) =>
    points
      .map((lag, i) => {
        const place = `${x(lag.unix_ms)} ${y(lag[`${series}_ns`] / 1e6).toFixed(1)}`;
        return i > 0 && stepOf(lag) - stepOf(points[i - 1]) <= 1 ? `L${place}` : `M${place}h0`;
      })
      .join("");
  canvas.setAttribute("height", HEIGHT);
  show(
    canvas,
    ...Array.from({ length: decades + 1 }, (_, i) => LEAST_MS * 10 ** i).flatMap((lag) => [
      svg("path", { class: "grid", d: `M${LEFT} ${y(lag)}H${right}` }),
      label(`${lag === LEAST_MS ? "≤" : ""}${duration(lag)}`, { x: LEFT - 6, y: y(lag) + 4 }),
    ]),
    label(`${span / 60e3} min ago`, { x: LEFT, y: HEIGHT - 4, "text-anchor": "start" }),
    label("now", { x: right, y: HEIGHT - 4 }),
    ...["worst", "median"].map((series) => svg("path", { class: `series ${series}`, d: line(series) })),
  );
  show(byId("lag-now"), ...(cluster?.lag?.node ? ["Now: ", ...blame(cluster.lag)] : []));
  show(byId("lag-peak"), ...(peak ? [`Peak, at ${utc(peak.unix_ms).slice(11)} UTC: `, ...blame(peak)] : []));
}
