# Edits first

**The idea.** A commit would be its sorted edits, as one chunk. Reads would merge them with the head, and the leader would make the Dolt
commit a moment later. No tree is then built, packed or opened before a change shows. It is the one design that has brought 1,000 scattered rows
below PostgreSQL's time, in a trial on the unreleased work. It would take about 3,000 lines, and an audit of 70 readers of refs. It does nothing for
merges, pushes or `dolt_commit`. The p99 of real edits was to decide.

**It was not built. Its gain was bounded** from the single samples of three runs of [that benchmark](a-benchmark-of-real-edits.md), on an idle
machine with 32 cores. Stamps in the leader gave each sample's time for [its trees and its patch](trees-and-patches-at-the-origin.md).
The p99 is the seventh longest of 643.

| p99 in ms, if | 3a98bec4 | 3a98bec4 | 3c55e5d9 |
|---|--:|--:|--:|
| nothing changes | 163 | 116 | 146 |
| edits took no time to build, pack or ship | 156 | 111 | 124 |
| each edit were readable as soon after `COMMIT` as the median single row, whatever its size | 102 | 96 | 89 |
| neither edits nor merges took time to build, pack or ship | 156 | 96 | 124 |

The second row is what the design removes at the origin. The third is more than it could give: it also grants free bytes, no lost packet, no wait behind
another change, and free reads through the edits. Merges keep their times in both. The stamps of commits that overlap were counted for
each, which errs in the design's favour.

**Verdict: left out.** What it surely removes is worth 5 to 22 ms of the p99, and even the third row reaches the target of 90 in only one run.

Most of the gap between those rows is one event, in the first and the third run. A record of 176 kB took 160 to 200 ms from being confirmed to being
readable, and the next few small edits took nearly as long. Edits would be fewer bytes than its patch, so the design might shorten that too, by an amount that
these runs cannot tell. But 176 kB need only 14 ms of such a link, so the cause lies elsewhere, and should be mended there.

Without the design, 1,000 scattered rows stay at about 1.4 times PostgreSQL's time, where the target is 0.5.
