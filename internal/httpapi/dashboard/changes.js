import { html, count } from "./dom.js";

// rowsOf flattens events into changes, the newest first, and at most `most`.
export function rowsOf(events, most) {
  return events.slice(-most).flatMap((event) => {
    const gap = event.resync ? [{ kind: "resync", database: "", ref: `skipped from ${count(event.after)}` }] : [];
    return [...gap, ...event.changes.slice(-most)].map((change) => ({ ...change, position: event.position, time: event.time }));
  }).slice(-most).reverse();
}

export const shortRef = (ref) => ref.replace(/^refs\/heads\//, "");

export function drawChanges(table, rows, withRef) {
  const titles = ["Position", "Time", "Change", ...(withRef ? ["Branch"] : []), "Incarnation", "Target"];
  const refCell = ({ database, ref }) => html("td", {},
    database ? html("button", { "data-database": database, "data-ref": ref }, `${database}/${shortRef(ref)}`) : ref);
  table.replaceChildren(
    html("tr", {}, ...titles.map((title) => html("th", {}, title))),
    ...rows.map((row) => html("tr", {},
      html("td", {}, count(row.position)),
      html("td", {}, new Date(row.time).toLocaleTimeString("en-GB")),
      html("td", { class: `kind ${row.kind}` }, row.kind),
      ...(withRef ? [refCell(row)] : []),
      html("td", {}, row.incarnation ? `#${row.incarnation}` : ""),
      html("td", { class: "hash", title: row.new_hash ?? "" }, row.new_hash?.slice(0, 8) ?? ""))),
  );
}
