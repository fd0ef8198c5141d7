// The latest changes to all branches.

import { back, get, isFinal, sleep } from "./api.js";
import { ChangeTable, rowsOf } from "./changes.js";
import { byId, show } from "./dom.js";
import { doubtOf } from "./picture.js";

const ROWS = 17,
  ROWS_OF_ONE_ENTRY = 5;

const table = new ChangeTable(byId("changes"), true);
const reader = { answeredAt: Date.now(), rows: [] };

async function read(redraw) {
  const extent = await get("/v1/log", { after: Number.MAX_SAFE_INTEGER }),
    { oldest, epoch } = extent;
  for (let after = Math.max(oldest, back(extent, ROWS)), rows = [], wait = "0s"; ; wait = "1s") {
    const page = await get("/v1/log", { after, epoch, wait });
    rows = [...rows, ...rowsOf(page.events.slice(-ROWS), ROWS_OF_ONE_ENTRY)].slice(-ROWS);
    if (reader.epoch !== epoch) table.clear();
    Object.assign(reader, { epoch, rows, position: Math.min(page.next, page.position) });
    Object.assign(reader, { answeredAt: Date.now(), failure: "" });
    redraw();
    after = Math.max(page.next, back(page, ROWS));
    if (after > page.next) rows = []; // the table must not join two stretches of the log as if they were one
    await sleep(100);
  }
}

export async function followRecent(redraw) {
  for (; !reader.refusal; await sleep(1000))
    await read(redraw).catch((error) => {
      reader.failure = error.message;
      if (isFinal(error)) reader.refusal = error.message;
    });
}

export function drawRecent(picture) {
  const held = table.draw(reader.rows),
    doubt = reader.refusal ? `Changes cannot be shown: ${reader.refusal}.` : doubtOf(reader, picture);
  byId("changes").classList.toggle("doubted", doubt !== "");
  show(byId("feed-state"), doubt || held);
  const none = reader.position === 0 ? "Nothing has been written yet." : "No recent change of a branch is logged.";
  show(byId("no-changes"), doubt || reader.rows.length > 0 ? "" : none);
}

byId("pause").addEventListener("click", ({ target }) => {
  table.paused = !table.paused;
  target.textContent = table.paused ? "Resume" : "Pause";
});
