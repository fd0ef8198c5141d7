# Deltas at admission

Only chunks that came in a bundle were stored as deltas. All that went through a stage was stored whole: big commits,
pushes, copies, late backlogs and loads by hash. The same history took up to fifteen times the room by one route as by
another.

| Option | For | Against |
|---|---|---|
| Stages keep the deltas that arrive, and lease their bases | Each chunk is written once | A saved stage outlives its leases. Transactions, pushes and loads by hash bring no deltas |
| A node's own passes shrink history, as `gc --full` does | Little new code | The disk fills first, and every such pass walks all history |
| **The admission compares each commit with its parent** | One rule for all routes. A stage depends on nothing, and the admission holds off sweeps anyway | Edits are written twice, and the stage must fit whole |

The third was built; the others were not tried.

| Case | By following | By its route, before | Now |
|---|--:|--:|--:|
| A copy, after 60 updates of 1,200 scattered rows | 22 MB | 284 MB | 23 MB |
| A replica that keeps only main, after 20 merges | 11 MB | 160 MB | 10 MB |
| A late backlog of 680 updates | 145 MB | did not fit in 320 MB | 145 MB |

It costs time. With three voters on four shared cores, and one run each, an `UPDATE` of a table of 65 MB took:

| Changes | Before | Now | Stored before | Now |
|---|--:|--:|--:|--:|
| A number in every 20th row | 0.85 s | 1.34 s | 59 MB | 3 MB |
| A number in every row | 2.18 s | 2.95 s | 66 MB | 3 MB |
| Nearly every byte | 3.02 s | 3.98 s | 66 MB | 65 MB |

## Two writers of one chunk

Look-ups find the newest copy of a chunk. If that could be a delta, two writers might each put a chunk on top of the
other's base, and neither could be read. So an admission checks, in the step that adds its run, that no run since has any
of its deltas. If one has, it walks again, and finds those chunks present. Its third try makes no deltas.

A stage in memory now reads the bases of its chunks of 512 bytes or more. Entries that bring their own chunks use no
stage.
