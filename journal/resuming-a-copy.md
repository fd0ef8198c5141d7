# Resuming a copy

**Problem.** A first copy counts as present only once it is whole, and a restart threw its files away. 2 TB takes half an hour at
1 GB/s and over five hours at 100 MB/s, so a node that restarts more often would never finish.

**Options.** Only the third was built.

| | Why not |
|---|---|
| Admit each subtree as it is completed | A chunk does not say how much is under it, and the first root of 40,000 reaches nearly everything. The crawl would need a count for each open node |
| Crawl afresh, and take a wanted chunk from the old files if they have it | It needs no walk, but writes the whole index again at each resumption, and is a second way for a chunk to enter a stage |
| **Reopen the stage, and let admission's walk find what is missing** | It reads the inner nodes twice or more |

The walk was there already, for chunks that come with an entry. So no list of work to do is saved, the next copy may have other roots
and another upstream, and the proof that the data is whole does not rest on anything from before the crash but the synced bytes.

**Where it is recorded.** A file of its own beside the manifest could outlive the files that it names, whose numbers are then used
again. In the manifest, admitting the packs and forgetting the saved copy are one step. Only one crawl at a time may have those files:
a second could save packs that the first had admitted, and dropping that copy would then delete live data.

**What is not kept.** A failure of the node's own disk drops the copy, lest it keep the disk full or be damaged itself. An attempt that
indexed no new chunk saves nothing and is no progress, or one that always fails would add a pack each time, and hold the log for ever.

**Measured.** 2,648 MB over loopback on 4 cores, stopped with SIGTERM; one run each, and `verify` found the last result whole.

| On disk at the stop | Fetched afterwards | Ready after |
|---|---|---|
| nothing | 2,648 MB | 4.2 s |
| 772 MB | 1,895 MB | 4.2 s |
| 1,557 MB | 1,117 MB | 3.2 s |

On loopback the walks eat much of the gain, since 40,000 branches make many inner nodes. On a real link the bytes decide.
`TestACopySurvivesAFaultAtAnyStep` fails a write and cuts the power at random steps; it fails if either sync of a save is taken out.
