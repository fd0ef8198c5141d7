import { svg, duration } from "./dom.js";

const SPAN_MS = 5 * 60e3, LEFT = 52, RIGHT = 634, TOP = 8, BOTTOM = 130;

const samples = [];

// drawChart adds a sample of the lags, and draws those of the last minutes.
export function drawChart(canvas, lags) {
  const now = performance.now(), sorted = lags.toSorted((a, b) => a - b);
  samples.push({ at: now, worst: sorted.at(-1) ?? 0, median: sorted[sorted.length >> 1] ?? 0 });
  while (samples[0].at < now - SPAN_MS) samples.shift();

  const span = Math.max(60e3, Math.ceil((now - samples[0].at) / 60e3) * 60e3);
  const highest = Math.max(100, ...samples.map((s) => s.worst)), magnitude = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / magnitude) * magnitude;
  const x = (at) => RIGHT - (now - at) / span * (RIGHT - LEFT), y = (lag) => BOTTOM - lag / top * (BOTTOM - TOP);
  const label = (text, place) => svg("text", { class: "quiet", "text-anchor": "end", ...place }, text);
  canvas.replaceChildren(
    ...[0, top / 2, top].flatMap((lag) => [
      svg("path", { class: "grid", d: `M${LEFT} ${y(lag)}H${RIGHT}` }), label(duration(lag), { x: LEFT - 6, y: y(lag) + 4 }),
    ]),
    label(`${span / 60e3} min ago`, { x: LEFT, y: 146, "text-anchor": "start" }), label("now", { x: RIGHT, y: 146 }),
    ...["worst", "median"].map((series) =>
      svg("polyline", { class: `series ${series}`, points: samples.map((s) => `${x(s.at)},${y(s[series])}`).join(" ") })),
  );
}
