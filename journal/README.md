# Journal

Why the design is as it is: each problem, what was tried, the numbers, and the wrong guesses. The figures are those of the time,
often from a busy machine. [docs/performance.md](../docs/performance.md) has the current ones.

[Each bug](bugs/README.md) has a file of its own. [Unreleased work](unreleased/README.md) is kept apart.

## Replication

- [routes-and-proofs](routes-and-proofs.md): keeping requests and reports from circling in a graph with cycles
- [the-log-takes-every-good-path](the-log-takes-every-good-path.md): racing small entries down several feeds, short cuts, and a slow line with two upstreams
- [when-a-relay-forwards](when-a-relay-forwards.md): on arrival, after applying, or after the disk
- [deltas](deltas.md): sending a chunk as an edit of the one that it replaces
- [deltas-in-packs](deltas-in-packs.md): storing those edits as they came, without tying collection to them
- [one-base-for-many-deltas](one-base-for-many-deltas.md): reading a long line of small edits without a long chain
- [big-commits](big-commits.md): why an import travels ahead of its entry
- [shipments-and-reading-through](shipments-and-reading-through.md): one stream for a commit of any size, and a log that never waits for it
- [keeping-the-queue-short](keeping-the-queue-short.md): a window that follows delay, so that small edits pass bulk
- [bulk-on-lossy-links](bulk-on-lossy-links.md): four ways to share a link with loss, jitter and other flows, and why that window went
- [siblings-in-a-chain](siblings-in-a-chain.md): a chain of replicas against a tree
- [streaming-before-commit](streaming-before-commit.md): built, measured and removed
- [what-the-disk-cache-keeps](what-the-disk-cache-keeps.md): policies for a disk a twentieth of the data
- [reading-ahead](reading-ahead.md): cold scans over a long link
- [prefetching-by-dry-runs](prefetching-by-dry-runs.md): one way for every other cold walk to fetch ahead, and old commits on a replica
- [borrowing-an-upstream](borrowing-an-upstream.md): following another relay while one's own is dead or late
- [first-copy](first-copy.md): the speed of a first copy, and an import beside small edits
- [resuming-a-copy](resuming-a-copy.md): keeping what an interrupted copy has fetched
- [a-copy-in-volumes](a-copy-in-volumes.md): sharing a copy of any size, and going on within a big commit
- [the-edge-of-a-history](the-edge-of-a-history.md): finding what a node has without reading all its history
- [restarts-holds-and-twins](restarts-holds-and-twins.md): why a start renews no hold and raises no duplicate
- [copying-in-one-order](copying-in-one-order.md): why the tiers of an empty tree did not overlap
- [a-copy-is-a-replay](a-copy-is-a-replay.md): copies as streams of deltas, closing a gap under writes, and writing a commit once
- [catching-up](catching-up.md): entry by entry, or by snapshot, after days away
- [judging-a-source-by-its-data](judging-a-source-by-its-data.md): judging a source by its data
- [a-region-under-strain](a-region-under-strain.md): why a lagging relay brought its region down, couriers, and seven more loops
- [entries-go-first](entries-go-first.md): detaching bundles from a full link, and the brake on writers
- [a-read-pulls-its-branch](a-read-pulls-its-branch.md): a quiet branch does not wait for a flood on others
- [a-quick-return](a-quick-return.md): a node that was away gets its entries before their data
- [one-protocol-version](one-protocol-version.md): why nodes of two versions refuse each other, and what that saved
- [datagrams-under-the-connections](datagrams-under-the-connections.md): why far links carry a whole stream as datagrams with repair packets
- [one-rule-for-slow-nodes](one-rule-for-slow-nodes.md): a node measures its own delay, and is left if that exceeds the detour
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
- [a-position-is-used-once](a-position-is-used-once.md): A position is used once
- [rehearsing-a-promotion](rehearsing-a-promotion.md): rehearsing a promotion
- [a-slow-leader](a-slow-leader.md): A slow leader, and a link that is cut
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
- [generational-collection](generational-collection.md): collecting without reading old data
- [space-comes-back](space-comes-back.md): collecting by the bytes that died
- [flushing-together](flushing-together.md): the tail of lag when nodes share a disk
- [giving-way](giving-way.md): collections and imports beside queries and small edits
- [memory-and-history](memory-and-history.md): a hard memory cap, the default memory, and ten times the history
- [store-cache-misses](store-cache-misses.md): what bounds applying and copying
- [files-that-lose-their-names](files-that-lose-their-names.md): how a node notices that its open files are gone, and why it does not exit
- [scattered-rows](scattered-rows.md): hashing in lanes, and pairing nodes by their keys
- [an-index-that-keeps-up](an-index-that-keeps-up.md): merges side by side, filters, and reads that wait for the disk
- [show-first](show-first.md): entries show before their chunks are made; eager against on demand
- [upkeep-of-many-chunks](upkeep-of-many-chunks.md): a start, `verify` and collection, up to 30 million chunks
- [a-crew-for-bursts](a-crew-for-bursts.md): how short bursts of work are shared among cores
- [a-follower-does-less](a-follower-does-less.md): the flush in lanes, where a follower's CPU goes, and why reading back was slow
- [leaves-when-they-are-read](leaves-when-they-are-read.md): followers store the scripts of a rush, and what that costs in bytes and reads

## SQL and Dolt

- [sql-server](sql-server.md): what is used of go-mysql-server's server, and the faults that are worked around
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
- [census](census.md): a first generated key among many branches
- [our-own-protocol-layer](our-own-protocol-layer.md): why the MySQL protocol is no longer the library's
- [the-default-branch](the-default-branch.md): where it is kept, and who judges names
- [direct-lookups](direct-lookups.md): key lookups without the planner
- [operators](operators.md): operators on stored fields, against cached plans
- [stale-reads](stale-reads.md): what a node may answer without a proof
- [cold-caches](cold-caches.md): what a query costs among 240 replicas, and five attempts to cut it
- [short-path-for-lookups](short-path-for-lookups.md): leaving out whole steps, where small cuts had failed
- [direct-updates](direct-updates.md): updating one row without the planner
- [edits-before-the-tree](edits-before-the-tree.md): batching a transaction's edits, and loading files
- [sorting-outside-memory](sorting-outside-memory.md): loads and indexes that are linear in their rows
- [writes-that-scanned](writes-that-scanned.md): small writes that grew with the table
- [writers-on-one-branch](writers-on-one-branch.md): taking turns instead of retrying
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
- [one-write-path](one-write-path.md): one write path
- [caveats-that-took-back-a-promise](caveats-that-took-back-a-promise.md): the caveats that took back a promise
- [what-the-fixes-cost](what-the-fixes-cost.md): what the fixes cost
- [a-farewell](a-farewell.md): a farewell
- [sql-by-stage](sql-by-stage.md): twelve packages and one list of passes
- [one-rule-of-collations](one-rule-of-collations.md): one pass derives the collation of every text
- [keys-in-two-orders](keys-in-two-orders.md): trees that releases of Dolt order differently, with nothing to mark it
- [sealed-tables](sealed-tables.md): a table names the trees that need no check, and who can forge that
- [a-notebook-of-checks](a-notebook-of-checks.md): what a node has checked outlasts a restart
- [a-padded-journal](a-padded-journal.md): following newer Dolt, and what else it changed
- [checking-a-push](checking-a-push.md): refusing values and merges that break a type which Dolt does not heed
- [other-globes](other-globes.md): where to swap the axes, and an ellipsoid for each system
- [one-position-for-a-dump](one-position-for-a-dump.md): four ways to keep a parallel dump whole
- [altering-a-busy-table](altering-a-busy-table.md): running an `ALTER` again on only the rows that changed
- [rows-without-the-parser](rows-without-the-parser.md): a first scanner for listed rows
- [recipes-for-writes](recipes-for-writes.md): planning a write from its first row, once for each shape
- [landmarks](landmarks.md): how a merge leaps over the commits that it need not read
- [long-histories](long-histories.md): how the log and blame pass over most commits
- [more-work-in-the-queue](more-work-in-the-queue.md): merges, second runs and changesets in a branch's queue
- [merging-a-moving-source](merging-a-moving-source.md): a merge takes its source as it read it
- [a-short-turn-on-a-busy-trunk](a-short-turn-on-a-busy-trunk.md): big drafts catch up before their turn
- [the-origins-cpu](the-origins-cpu.md): huge pages for a growing heap, fewer parts under load, and why new machines mislead
- [what-stalled-the-trunk](what-stalled-the-trunk.md): merges of trees that differ in height, late checks, parts that were too small, and written nodes in the cache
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
- [the-tail-is-a-crowd](the-tail-is-a-crowd.md): five more tries at it, and why none helped
- [measuring-lag](measuring-lag.md): timing 240 replicas without slowing them
- [benchmark-links](benchmark-links.md): slow links in the benchmark, from proxies to real packets
- [many-processes-on-one-machine](many-processes-on-one-machine.md): ports, starts and Go's runtime at a thousand nodes
- [simulator](simulator.md): what it runs, and whether it can fail
- [the-simulator-runs-the-real-follower](the-simulator-runs-the-real-follower.md): the production code in simulated time
- [fault-testing](fault-testing.md): checking the promises from outside, and what that found
- [the-storm](the-storm.md): faults on every way that data moves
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
- [leads-replication](leads-replication.md): leads on replication
- [leads-sql-answers](leads-sql-answers.md): leads on SQL's answers that no longer repeat
- [leads-voters](leads-voters.md): leads about voters and promotion
- [leads-from-the-last-checks](leads-from-the-last-checks.md): leads from the last checks
- [leads-statements](leads-statements.md): leads about SQL statements
- [what-safety-and-strain-cost](what-safety-and-strain-cost.md): reads, writes and lag before and after fencing, turns and couriers
- [a-benchmark-of-real-edits](a-benchmark-of-real-edits.md): changesets that are shaped like OpenStreetMap's, and how their answers are judged
- [figures-after-datagrams-and-patches](figures-after-datagrams-and-patches.md): real edits by stage, high rates, and the cost beside PostgreSQL

## Rules that end a kind of bug

- [deltas-at-admission](deltas-at-admission.md): deltas at admission
- [typed-parameters](typed-parameters.md): typed parameters
- [which-column-is-which](which-column-is-which.md): which table or column is which
- [the-last-rule-of-merges](the-last-rule-of-merges.md): a value whose column may live on clashes, and the user states the pairing
- [failed-syncs](failed-syncs.md): what Linux does after a failed sync, and an audit of every file that is synced
- [what-mending-the-roots-cost](what-mending-the-roots-cost.md): what mending the roots cost
- [both-sides-migrate](both-sides-migrate.md): schemas merge three-way, and edits follow a renamed table or another collation
- [leads-history](leads-history.md): leads on transactions, merges and history
- [leads-trust](leads-trust.md): leads about rights, datagrams and patches
- [signing-the-log](signing-the-log.md): signing the log
- [leads-group](leads-group.md): leads about the primary group, promotions and restores
- [leads-links](leads-links.md): leads on delivery between nodes
- [leads-values](leads-values.md): leads about SQL's answers
- [the-last-check-of-the-fixes](the-last-check-of-the-fixes.md): storms, upgrades and scripts on the mended program, with the runs that failed
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): repeated runs of the packages' tests, and the causes of those that failed
- [results-of-earlier-releases](results-of-earlier-releases.md): what the storms gave before
- [notes-of-earlier-releases](notes-of-earlier-releases.md): what each release changed, in full
- [what-is-left-to-try](what-is-left-to-try.md): what is left to try
