// Lag over the last minutes. The scale is logarithmic, so one dead node does not flatten the rest.

import { FRESH_MS } from "./api.js";
import { byId, show, svg } from "./dom.js";
import { duration } from "./words.js";

const SPAN_MS = 5 * 60e3,
  HEIGHT = 150,
  LEFT = 52,
  TOP = 8,
  BOTTOM = 130,
  LEAST_MS = 10;

const samples = [];

// sample notes {worst, median} lags. One that is wholly unknown leaves a gap.
export function sample(at, lags) {
  if (!lags || samples.at(-1)?.at === at) return;
  const value = ({ ms, exact }) => (exact || ms > 0 ? ms : null);
  samples.push({ at, worst: value(lags.worst), median: value(lags.median) });
}

export function drawChart() {
  const now = Date.now(),
    canvas = byId("chart"),
    right = canvas.clientWidth - 4;
  while (samples[0]?.at < now - SPAN_MS) samples.shift();
  const span = Math.max(1, Math.ceil((now - (samples[0]?.at ?? now)) / 60e3)) * 60e3;
  const decades = Math.ceil(Math.log10(Math.max(1000, ...samples.map((s) => s.worst)) / LEAST_MS));
  const x = (at) => (right - ((now - at) / span) * (right - LEFT)).toFixed(1);
  const y = (lag) => BOTTOM - (Math.log10(Math.max(1, lag / LEAST_MS)) / decades) * (BOTTOM - TOP);
  const label = (text, place) => svg("text", { "text-anchor": "end", ...place }, text);
  const line = (series) =>
    samples
      .map((s, i) => {
        const joined = i > 0 && samples[i - 1][series] !== null && s.at - samples[i - 1].at < FRESH_MS;
        return s[series] === null ? "" : `${joined ? "L" : "M"}${x(s.at)} ${y(s[series]).toFixed(1)}`;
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
}
