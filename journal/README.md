# Journal

Why the design is as it is: each problem, what was tried, the numbers, and the wrong guesses. The figures are those of the time,
often from a busy machine. [docs/performance.md](../docs/performance.md) has the current ones.

[Each bug](bugs/README.md) has a file of its own. [Unreleased work](unreleased/README.md) is kept apart.
A page that is marked **superseded** describes a design that the product no longer has. A section "Corner cases" has rules that hold today, in more detail than the manual.

## Ten pages to read first

Read [the architecture](../docs/architecture.md) before these.

1. [Routes, proofs and reports in a graph with cycles](./routes-and-proofs.md). It shows how a graph with cycles carries requests, and why the obvious design fails.
2. [A disk cannot tell that it is old](./a-disk-cannot-tell-it-is-old.md). Raft trusts its disk and a restore breaks that. The rule that follows explains most of what a voter does at its start.
3. [Own files, or an embedded store](./own-store-or-pebble.md). A library was the plan, until its source showed what it does on a full disk.
4. [Shipments, and reading through](./shipments-and-reading-through.md). One rule caused four faults that no test on loopback could show. Its end shaped how all data moves.
5. [A patch of the tree](./a-patch-of-the-tree.md). It starts from the least bytes that an edit needs, and weighs five formats against that.
6. [Show first, and store later](./show-first.md). A trace and a roofline lead to showing a change before its chunks exist.
7. [A region under strain](./a-region-under-strain.md). A sensible rule for each replica brought a whole region down, and kept it down.
8. [One queue for a branch](./one-queue-for-a-branch.md). It shows how many writers of one branch came to share a round of Raft.
9. [The last rule of merges](./the-last-rule-of-merges.md). Each guess had bred the next bug, until a test with its own judge forced one plain rule.
10. [One verdict for one commit](./one-verdict-for-one-commit.md). Most tests that failed now and then were real bugs, so the runtime was made to repeat them.

## Replication

- [routes-and-proofs](routes-and-proofs.md): keeping requests and reports from circling in a graph with cycles
- [the-log-takes-every-good-path](the-log-takes-every-good-path.md): racing small entries down several feeds, short cuts, and a slow line with two upstreams
- [when-a-relay-forwards](when-a-relay-forwards.md): on arrival, after applying, or after the disk. **Superseded in part** by `show-first`
- [deltas](deltas.md): sending a chunk as an edit of the one that it replaces. **Superseded** by `a-patch-of-the-tree`
- [deltas-in-packs](deltas-in-packs.md): storing those edits as they came, without tying collection to them
- [one-base-for-many-deltas](one-base-for-many-deltas.md): reading a long line of small edits without a long chain
- [big-commits](big-commits.md): why an import travels ahead of its entry. **Superseded** by `shipments-and-reading-through`
- [shipments-and-reading-through](shipments-and-reading-through.md): one stream for a commit of any size, and a log that never waits for it
- [keeping-the-queue-short](keeping-the-queue-short.md): a window that follows delay, so that small edits pass bulk. **Superseded** by `bulk-on-lossy-links`
- [bulk-on-lossy-links](bulk-on-lossy-links.md): four ways to share a link with loss, jitter and other flows, and why that window went
- [siblings-in-a-chain](siblings-in-a-chain.md): a chain of replicas against a tree. **Superseded** by `siblings-in-a-fixed-tree`
- [streaming-before-commit](streaming-before-commit.md): built, measured and removed
- [what-the-disk-cache-keeps](what-the-disk-cache-keeps.md): policies for a disk a twentieth of the data
- [reading-ahead](reading-ahead.md): cold scans over a long link
- [prefetching-by-dry-runs](prefetching-by-dry-runs.md): one way for every other cold walk to fetch ahead, and old commits on a replica
- [borrowing-an-upstream](borrowing-an-upstream.md): following another relay while one's own is dead or late
- [a-relay-that-refills](a-relay-that-refills.md): why replicas leave a wiped relay that passes every entry on time
- [first-copy](first-copy.md): the speed of a first copy, and an import beside small edits. **Superseded** by `a-copy-is-a-replay`
- [resuming-a-copy](resuming-a-copy.md): keeping what an interrupted copy has fetched. **Superseded in part** by `a-copy-in-volumes`
- [a-copy-in-volumes](a-copy-in-volumes.md): sharing a copy of any size, and going on within a big commit
- [the-edge-of-a-history](the-edge-of-a-history.md): finding what a node has without reading all its history
- [restarts-holds-and-twins](restarts-holds-and-twins.md): why a start renews no hold and raises no duplicate
- [copying-in-one-order](copying-in-one-order.md): why the tiers of an empty tree did not overlap. **Superseded** by `a-copy-is-a-replay`
- [a-copy-is-a-replay](a-copy-is-a-replay.md): copies as streams of deltas, closing a gap under writes, and writing a commit once
- [catching-up](catching-up.md): entry by entry, or by snapshot, after days away
- [judging-a-source-by-its-data](judging-a-source-by-its-data.md): when to give up on an upstream that says it is alive and sends nothing
- [a-region-under-strain](a-region-under-strain.md): why a lagging relay brought its region down, couriers, and seven more loops
- [entries-go-first](entries-go-first.md): detaching bundles from a full link, and the brake on writers
- [a-read-pulls-its-branch](a-read-pulls-its-branch.md): a quiet branch does not wait for a flood on others
- [a-quick-return](a-quick-return.md): a node that was away gets its entries before their data
- [one-protocol-version](one-protocol-version.md): why nodes of two versions refuse each other, and what that saved
- [datagrams-under-the-connections](datagrams-under-the-connections.md): why far links carry a whole stream as datagrams with repair packets. **Superseded in part** by `a-stall-is-not-a-slow-link`
- [one-rule-for-slow-nodes](one-rule-for-slow-nodes.md): a node measures its own delay, and is left if that exceeds the detour
- [when-all-are-slow](when-all-are-slow.md): a replica that three parents have let down stops looking for a fourth
- [a-stall-is-not-a-slow-link](a-stall-is-not-a-slow-link.md): the gauge of a link's capacity, fairness to TCP, and the cost of a packet
- [a-patch-of-the-tree](a-patch-of-the-tree.md): sending only the entries that leave and enter each node
- [one-link-for-every-size](one-link-for-every-size.md): shipments against one stream, and the third design that won
- [siblings-in-a-fixed-tree](siblings-in-a-fixed-tree.md): the shapes in which replicas share a shipment
- [standbys](standbys.md): how a relay gets its short cut back after load or an outage, and what the idle links cost
- [a-short-cut-in-doubt](a-short-cut-in-doubt.md): racing a short cut that is in doubt, in place of shunning it
- [near-couriers](near-couriers.md): how 40 replicas filled their relay's uplink for good, and why a late one gets another courier
- [a-thousand-replicas](a-thousand-replicas.md): what grew with the square of the followers: joins, rivals and forgotten names
- [what-fits-in-a-record](what-fits-in-a-record.md): which commits travel with their entry, and the sizes that lost
- [the-wires-share-of-the-tail](the-wires-share-of-the-tail.md): the slow samples traced, and the gauge's ceiling
- [the-slow-record-was-not-the-wire](the-slow-record-was-not-the-wire.md): the event that headed the tail of real edits

## The primary group

- [a-disk-cannot-tell-it-is-old](a-disk-cannot-tell-it-is-old.md): what a voter must do after every start
- [a-voters-full-disk](a-voters-full-disk.md): refusing writes in time, sitting out, and not being ready without the log
- [writing-during-the-barrier](writing-during-the-barrier.md): running a lone write while its voter hears from a majority
- [promotion-goes-forward](promotion-goes-forward.md): promoting a node that lacks a commit, and telling two promotions apart
- [chunks-and-the-raft-log](chunks-and-the-raft-log.md): making a write's chunks durable with it, and applying it at most once
- [standing-in-turn](standing-in-turn.md): quick elections without split votes
- [the-raft-log-on-disk](the-raft-log-on-disk.md): what the one sync of each write costs
- [the-tail-in-memory](the-tail-in-memory.md): memory that stayed after two million changes, with no leak
- [a-voters-damaged-data](a-voters-damaged-data.md): recovering without destroying the last copy
- [a-snapshot-under-writes](a-snapshot-under-writes.md): spooling the Raft log while a voter copies
- [a-leader-that-cannot-supply](a-leader-that-cannot-supply.md): a wedge that only a starved machine showed
- [one-queue-for-a-branch](one-queue-for-a-branch.md): many writers on one branch, through all voters
- [seals](seals.md): telling a restored primary from a false report
- [a-milestone-outside-the-data](a-milestone-outside-the-data.md): telling a voter's old disk from its present one
- [decisions-in-the-log](decisions-in-the-log.md): retention, forgotten names, tokens and mirrors that outlast a promotion
- [a-position-is-used-once](a-position-is-used-once.md): why an epoch skips positions, and what becomes of writes in doubt
- [rehearsing-a-promotion](rehearsing-a-promotion.md): the plan runs the real code on a clone of hard links
- [a-slow-leader](a-slow-leader.md): who replaces a leader that is alive but slow, and detours round a cut link
- [clogged-links](clogged-links.md): how Raft's repeated probes filled a narrow link for minutes
- [starved-voters](starved-voters.md): slow syncs, and not pauses, made elections go round
- [what-a-command-costs](what-a-command-costs.md): how one undo stopped all writes for 74 s, and other steps that outgrew their command
- [confirming-at-the-majority](confirming-at-the-majority.md): why one voter's slow disk delays no small write, and what may then be ahead of its Raft log
- [trusting-disks](trusting-disks.md): going on after a power cut that one voter does not survive, by a setting or one command
- [dating-by-the-middle-clock](dating-by-the-middle-clock.md): who dates an entry, and old logs whose times are out of order
- [writing-at-a-follower](writing-at-a-follower.md): a distant editor's transaction in two round trips, and what becomes of a lost answer
- [fencing-tokens](fencing-tokens.md): refusing a write once its writer has been given up, wherever it waits
- [a-milestone-in-memory](a-milestone-in-memory.md): telling a restart of processes from a restore of machines
- [the-parts-of-a-voter](the-parts-of-a-voter.md): how one large type was split, and one service for missing roots
- [proposing-on-a-premise](proposing-on-a-premise.md): writes without a read barrier
- [commits-a-second](commits-a-second.md): two tries at the cost of a small commit
- [small-commits-on-idle-cores](small-commits-on-idle-cores.md): where one row's time goes, and the three limits of the rate

## Storage

- [own-store-or-pebble](own-store-or-pebble.md): why the store has its own files
- [the-store-in-parts](the-store-in-parts.md): which jobs got a type and a lock of their own, and which could not
- [generational-collection](generational-collection.md): how a routine pass leaves old runs unread
- [space-comes-back](space-comes-back.md): collecting by the bytes that died
- [erasing-deleted-data](erasing-deleted-data.md): what `gc --full` takes out of which file
- [flushing-together](flushing-together.md): the tail of lag when nodes share a disk
- [giving-way](giving-way.md): collections and imports beside queries and small edits
- [memory-and-history](memory-and-history.md): a hard memory cap, the default memory, and ten times the history
- [store-cache-misses](store-cache-misses.md): what bounds applying and copying
- [files-that-lose-their-names](files-that-lose-their-names.md): how a node notices that its open files are gone, and why it does not exit
- [scattered-rows](scattered-rows.md): hashing in lanes, and pairing nodes by their keys. **Superseded in part** by `a-patch-of-the-tree`
- [an-index-that-keeps-up](an-index-that-keeps-up.md): merges side by side, filters, and reads that wait for the disk
- [show-first](show-first.md): entries show before their chunks are made; eager against on demand
- [the-first-reader-makes-less](the-first-reader-makes-less.md): closer signposts in long patches, and no batch for a reader
- [upkeep-of-many-chunks](upkeep-of-many-chunks.md): a start, `verify` and collection, up to 30 million chunks
- [a-crew-for-bursts](a-crew-for-bursts.md): how short bursts of work are shared among cores
- [a-follower-does-less](a-follower-does-less.md): the flush in lanes, where a follower's CPU goes, and why reading back was slow
- [leaves-when-they-are-read](leaves-when-they-are-read.md): followers store the scripts of a rush, and what that costs in bytes and reads

## SQL and Dolt

- [sql-server](sql-server.md): what is used of go-mysql-server's server, and the faults that are worked around. **Superseded in part** by `our-own-protocol-layer`
- [where-sql-stops](where-sql-stops.md): keys that Dolt computes, `TIME`, and why the code did not shrink
- [wrong-answers-from-the-engine](wrong-answers-from-the-engine.md): what generated queries found, and where it is mended
- [converting-by-sql-type](converting-by-sql-type.md): one set of conversions for functions, casts and assignments
- [trailing-spaces](trailing-spaces.md): collations that ignore them, over keys that do not
- [characters-with-several-weights](characters-with-several-weights.md): a fix for `ß` that was tried and taken out
- [subqueries-as-statements](subqueries-as-statements.md): running a subquery apart from the plan around it
- [dates-zones-and-json](dates-zones-and-json.md): what is stored, and what is shown
- [spatial-functions](spatial-functions.md): relations and measures, on the plane and on the globe
- [boxes](boxes.md): trees of boxes by region that all versions share, rows beside them, and large polygons
- [searches-by-place](searches-by-place.md): joins, the nearest rows, and what a window costs in an index without boxes
- [tags-and-scans](tags-and-scans.md): tags, totals and the top ten from the stored bytes
- [settings-that-were-ignored](settings-that-were-ignored.md): where transactions end, and variables that did nothing
- [footprints](footprints.md): what a transaction depends on, and when it clashes
- [rows-that-were-changed-back](rows-that-were-changed-back.md): how a transaction meets every change since it began, without holding up the branch
- [auto-increment](auto-increment.md): values that no two branches or primaries share
- [census](census.md): how a first generated key avoids reading 400,000 branches
- [our-own-protocol-layer](our-own-protocol-layer.md): why the MySQL protocol is no longer the library's
- [the-default-branch](the-default-branch.md): where it is kept, and who judges names
- [direct-lookups](direct-lookups.md): a scanner and cached shapes, since the planner alone used up the budget of a point query
- [operators](operators.md): operators on stored fields, against cached plans
- [stale-reads](stale-reads.md): what a node may answer without a proof
- [cold-caches](cold-caches.md): what a query costs among 240 replicas, and five attempts to cut it
- [short-path-for-lookups](short-path-for-lookups.md): leaving out whole steps, where small cuts had failed
- [direct-updates](direct-updates.md): updating one row without the planner. **Superseded** by `recipes-for-writes`
- [small-statements](small-statements.md): polling for the next statement gained nothing, and idle cores read long lists of keys
- [edits-before-the-tree](edits-before-the-tree.md): batching a transaction's edits, and loading files
- [sorting-outside-memory](sorting-outside-memory.md): loads and indexes that are linear in their rows
- [writes-that-scanned](writes-that-scanned.md): small writes that grew with the table
- [writers-on-one-branch](writers-on-one-branch.md): taking turns instead of retrying. **Superseded** by `one-queue-for-a-branch`
- [foreign-keys](foreign-keys.md): checks and cascades, also in replays and merges
- [finishing-a-merge](finishing-a-merge.md): conflicts without a working set
- [conflicts-by-cell](conflicts-by-cell.md): a winner takes only the cells that conflict, and the preview tries the merge
- [commits-that-own-earlier-writes](commits-that-own-earlier-writes.md): `dolt_commit` after autocommit, without a working set or a rewrite
- [history-queries](history-queries.md): Dolt's diff, log and blame tables
- [rows-in-the-feed](rows-in-the-feed.md): the rows of each change, in pages
- [table-speed-beside-dolt](table-speed-beside-dolt.md): loads, scans and joins, with the cases that are slower
- [roots-for-dolt-clients](roots-for-dolt-clients.md): showing a log as the one root that Dolt expects
- [mirroring-a-dolt-server](mirroring-a-dolt-server.md): following a Dolt server by comparing states
- [following-dolts-journal](following-dolts-journal.md): every change of a Dolt server, or a marked gap
- [when-a-mirror-stops](when-a-mirror-stops.md): loops, and sources that went back in time
- [evidence-of-a-restore](evidence-of-a-restore.md): telling a restored source from its users' rewrites, under any leader
- [one-state-for-a-transaction](one-state-for-a-transaction.md): no error ends a transaction unseen
- [settling-a-write-in-doubt](settling-a-write-in-doubt.md): an abandoned write, before its session reads again
- [our-own-join-planner](our-own-join-planner.md): allowing only the joins that can be shown to be right
- [one-write-path](one-write-path.md): why go-mysql-server no longer runs writes, after some thirty bugs of conversion
- [the-parts-of-a-table](the-parts-of-a-table.md): where the largest package could be cut, and what that exports
- [caveats-that-took-back-a-promise](caveats-that-took-back-a-promise.md): 38 sentences of the manual, of which most turned out to be bugs
- [what-the-fixes-cost](what-the-fixes-cost.md): lag, reads and joins before and after the first long run of fixes
- [a-farewell](a-farewell.md): why two voters of three may go on after a clean stop, and not after a crash
- [sql-by-stage](sql-by-stage.md): twelve packages and one list of passes
- [one-type-for-two-numbers](one-type-for-two-numbers.md): one rule for the numbers of every form of comparison
- [one-rule-of-collations](one-rule-of-collations.md): one pass derives the collation of every text
- [keys-in-two-orders](keys-in-two-orders.md): trees that releases of Dolt order differently, with nothing to mark it
- [sealed-tables](sealed-tables.md): a table names the trees that need no check, and who can forge that
- [a-notebook-of-checks](a-notebook-of-checks.md): what a node has checked outlasts a restart
- [a-padded-journal](a-padded-journal.md): following newer Dolt, and what else it changed
- [checking-a-push](checking-a-push.md): refusing values and merges that break a type which Dolt does not heed
- [other-globes](other-globes.md): where to swap the axes, and an ellipsoid for each system
- [one-position-for-a-dump](one-position-for-a-dump.md): four ways to keep a parallel dump whole
- [altering-a-busy-table](altering-a-busy-table.md): running an `ALTER` again on only the rows that changed
- [rows-without-the-parser](rows-without-the-parser.md): a first scanner for listed rows. **Superseded** by `recipes-for-writes`
- [recipes-for-writes](recipes-for-writes.md): planning a write from its first row, once for each shape
- [landmarks](landmarks.md): how a merge leaps over the commits that it need not read
- [long-histories](long-histories.md): how the log and blame pass over most commits
- [more-work-in-the-queue](more-work-in-the-queue.md): merges, second runs and changesets in a branch's queue
- [merging-a-moving-source](merging-a-moving-source.md): a merge takes its source as it read it
- [a-short-turn-on-a-busy-trunk](a-short-turn-on-a-busy-trunk.md): big drafts catch up before their turn
- [five-ways-to-land](five-ways-to-land.md): each way switched off, and one loop that runs a statement again
- [the-origins-cpu](the-origins-cpu.md): huge pages for a growing heap, fewer parts under load, and why new machines mislead
- [pages-ahead-of-the-heap](pages-ahead-of-the-heap.md): where a big edit's milliseconds go, and the stalls of 4 ms that were huge pages
- [what-stalled-the-trunk](what-stalled-the-trunk.md): merges of trees that differ in height, late checks, parts that were too small, and written nodes in the cache
- [what-a-changeset-costs](what-a-changeset-costs.md): the profile of a warm cluster, fewer helpers on crowded cores, and why a profile-guided build gains nothing
- [one-merge-at-a-time](one-merge-at-a-time.md): a first step against the cliff in lag at high rates
- [sketches-on-idle-cores](sketches-on-idle-cores.md): the rows of a long write are worked out ahead, and what imports cost
- [foregone-rows](foregone-rows.md): sketchers write the edits of plain rows, and where a big edit's time goes at the origin
- [trees-and-patches-at-the-origin](trees-and-patches-at-the-origin.md): the roofline of the editor and the packer, and what each change gained
- [merging-by-trees](merging-by-trees.md): merges that take whole subtrees, and patches from both parents
- [the-serial-path-at-the-origin](the-serial-path-at-the-origin.md): what is left of a big changeset at its origin
- [the-editor-keeps-its-edits](the-editor-keeps-its-edits.md): lineages in place of comparing trees, and written nodes in the cache
- [trees-built-ahead](trees-built-ahead.md): building while the next statement runs, and what sending ahead would gain
- [points-as-decimals](points-as-decimals.md): two fifths fewer bytes for a big edit of a map
- [edits-first](edits-first.md): what committing the edits before the trees could gain, and why it is left out

## Running it

- [users-in-the-log](users-in-the-log.md): users as the names of refs, and the file that stays
- [rights-and-protections](rights-and-protections.md): one place for writes, a filtered view for reads, and Dolt's requests by address
- [publications](publications.md): a release without its history, and what else could leak with it
- [undo](undo.md): many refs back in one entry, and a name that was taken meanwhile
- [joining-with-a-token](joining-with-a-token.md): what signs on line, and how a replica leaves
- [slow-stops](slow-stops.md): a drain that waited for machines that were lost
- [the-dashboard-says-what-it-does-not-know](the-dashboard-says-what-it-does-not-know.md): showing what is old, partial or unknown
- [taking-turns](taking-turns.md): three designs against queries that starve replication
- [a-crowd-of-lookups](a-crowd-of-lookups.md): why 5,000 point readers held up writes for seconds, and where their backlog waits now
- [one-user-cannot-take-a-node](one-user-cannot-take-a-node.md): limits for a user, a connection for an admin, and what an operator sees
- [passwords-without-tls](passwords-without-tls.md): letting GDAL log in
- [planned-work](planned-work.md): when a stop waits for a balancer, why a leader hands over, and where a mirror's own bound lives
- [the-true-lag](the-true-lag.md): measuring lag at each node without its wall clock, and naming the cause
- [what-a-monitor-sees](what-a-monitor-sees.md): a role without data, and how Prometheus finds nodes
- [archives](archives.md): getting any past state back
- [backups-in-a-bucket](backups-in-a-bucket.md): why the command uploads and not the node, and files named by their hashes

## Measuring and checking

- [baseline](baseline.md): the first whole version, and its figures
- [figures-of-the-first-release](figures-of-the-first-release.md): its figures beside that version and Dolt
- [figures-of-the-second-release](figures-of-the-second-release.md): its figures on clean links, with reads and writes beside PostgreSQL and MariaDB
- [missed-targets](missed-targets.md): what stood in the way of each target that it missed
- [figures-of-the-third-release](figures-of-the-third-release.md): lossy links beside the second, and what is missed now
- [where-the-lag-goes](where-the-lag-goes.md): the way of a change to the last replica, and what did not shorten it
- [where-the-time-goes](where-the-time-goes.md): the stages of a real edit with 240 replicas on separate machines, why the last are last, and what the changes to merges and the origin gained
- [figures-of-the-seventh-release](figures-of-the-seventh-release.md): its stages, and its lag beside the sixth release and the first version
- [the-tail-is-a-crowd](the-tail-is-a-crowd.md): five more tries at it, and why none helped
- [measuring-lag](measuring-lag.md): timing 240 replicas without slowing them
- [the-benchmark-in-full](the-benchmark-in-full.md): every scenario's command, and the method in detail
- [benchmark-links](benchmark-links.md): slow links in the benchmark, from proxies to real packets
- [many-processes-on-one-machine](many-processes-on-one-machine.md): ports, starts and Go's runtime at a thousand nodes
- [simulator](simulator.md): what it runs, and whether it can fail. **Superseded** by `the-simulator-runs-the-real-follower`
- [the-simulator-runs-the-real-follower](the-simulator-runs-the-real-follower.md): the production code in simulated time
- [fault-testing](fault-testing.md): checking the promises from outside, and what that found
- [the-storm](the-storm.md): faults on every way that data moves
- [rare-operations-in-the-storm](rare-operations-in-the-storm.md): adding an operator's work to the faults, and what that found
- [the-brief-at-its-size](the-brief-at-its-size.md): the storm and three failures, with 240 replicas and 40,000 branches
- [real-machines](real-machines.md): faults, wide-area lag and 1,000 replicas on virtual machines
- [core-review](core-review.md): faults that only reading found
- [sql-review](sql-review.md): careless and hostile statements, and variants of input files
- [sql-checked-from-outside](sql-checked-from-outside.md): other spellings of each mended fault
- [newcomers-read](newcomers-read.md): faults at the edges, found by reading the tree and following the docs
- [upgrading-a-loaded-cluster](upgrading-a-loaded-cluster.md): the order of an upgrade, and what happens in another
- [simulating-the-real-primaries](simulating-the-real-primaries.md): their tests in simulated time, real voters in the simulator, and why the stand-in stays
- [one-verdict-for-one-commit](one-verdict-for-one-commit.md): a runtime in which a simulated test repeats step for step
- [porting-the-core](porting-the-core.md): bringing the unreleased speed work onto the mended tree, and the hazards that no conflict showed
- [changed-tests](changed-tests.md): whether the tests that were changed after failing are still as strict
- [leads-transactions-writes-merges](leads-transactions-writes-merges.md): leads on transactions, writes and merges that were no bugs
- [leads-of-mirrors-and-rights](leads-of-mirrors-and-rights.md): leads about mirrors, pushes and rights that did not repeat
- [leads-replication](leads-replication.md): suspicions about borrowing, resyncs and renames, and what each turned out to be
- [leads-sql-answers](leads-sql-answers.md): leads on SQL's answers that no longer repeat
- [leads-voters](leads-voters.md): open suspicions, mostly about trying out a backup beside a living cluster
- [leads-from-the-last-checks](leads-from-the-last-checks.md): the storms between `cb104de` and `3db4254`, and the suspicions that they left
- [leads-statements](leads-statements.md): odd or slow statements that were tried beside MySQL, and left as they are
- [what-safety-and-strain-cost](what-safety-and-strain-cost.md): reads, writes and lag before and after fencing, turns and couriers
- [a-benchmark-of-real-edits](a-benchmark-of-real-edits.md): changesets that are shaped like OpenStreetMap's, and how their answers are judged
- [figures-after-datagrams-and-patches](figures-after-datagrams-and-patches.md): real edits by stage, high rates, and the cost beside PostgreSQL

## Rules that end a kind of bug

- [deltas-at-admission](deltas-at-admission.md): why one history took up to fifteen times the room by another route
- [typed-parameters](typed-parameters.md): a parameter is a value and not spliced text, which ended nine bugs
- [which-column-is-which](which-column-is-which.md): pairing the tables and columns of a merge by their history, since tags mislead
- [the-last-rule-of-merges](the-last-rule-of-merges.md): a value whose column may live on clashes, and the user states the pairing
- [failed-syncs](failed-syncs.md): what Linux does after a failed sync, and an audit of every file that is synced
- [what-mending-the-roots-cost](what-mending-the-roots-cost.md): the price in lag, merges and CPU of the fixes after `49fb151c`, and of signed entries
- [both-sides-migrate](both-sides-migrate.md): schemas merge three-way, and edits follow a renamed table or another collation
- [one-check-before-a-commit](one-check-before-a-commit.md): what an entry expects, so that no queue or turn keeps a write right
- [a-turn-is-a-lease](a-turn-is-a-lease.md): who loses a branch's turn, when, and when a write gives up
- [a-disk-that-hangs](a-disk-that-hangs.md): how a node knows that its disk hangs, and ends the writes that wait for it
- [counting-memory](counting-memory.md): which rule bounds which memory, loans, and parts that cached values share
- [one-oversight-for-all-statements](one-oversight-for-all-statements.md): how a lookup comes to be listed, timed and stopped, without paying for it while it is short
- [merges-cross-known-steps](merges-cross-known-steps.md): a changed row crosses only the steps of a migration that are known to keep values
- [merged-definitions](merged-definitions.md): an altered or merged table is judged as a new one would be
- [notes-of-a-commit](notes-of-a-commit.md): telling a commit's notes from its user's text
- [joining-bases](joining-bases.md): merging after many crosswise merges
- [leads-history](leads-history.md): suspected races of unique keys, locks and merges, each tried on the real program
- [leads-trust](leads-trust.md): suspected holes in rights, datagrams and patches, and which were real
- [signing-the-log](signing-the-log.md): how entries, proofs and snapshots became the primaries' own word, which no relay can forge
- [leads-group](leads-group.md): suspected faults of majorities, promotions and restores, and the bugs among them
- [leads-links](leads-links.md): overtaken resyncs, slow restarts and other suspicions about delivery, each run once
- [leads-values](leads-values.md): suspected wrong answers, each tried beside MySQL 9.6
- [the-last-check-of-the-fixes](the-last-check-of-the-fixes.md): storms, upgrades and scripts on the mended program, with the runs that failed
- [the-check-of-the-seventh-release](the-check-of-the-seventh-release.md): storms with writes at followers, slow nodes, expiry and erasure, and what no run checked
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): repeated runs of the packages' tests, and the causes of those that failed
- [words-of-the-code](words-of-the-code.md): the words that the glossary leaves out
- [results-of-earlier-releases](results-of-earlier-releases.md): what the storms gave before
- [notes-of-earlier-releases](notes-of-earlier-releases.md): what each release changed, in full
- [what-is-left-to-try](what-is-left-to-try.md): whether the argument behind each known issue holds, and cures that nobody has built
