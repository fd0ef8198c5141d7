# Journal

Why the design is as it is: each problem, what was tried, the numbers, and the wrong guesses. The figures are those of the time,
often from a busy machine. [docs/performance.md](../docs/performance.md) has the current ones.

## Replication

- [routes-and-proofs](routes-and-proofs.md): keeping requests and reports from circling in a graph with cycles
- [the-log-takes-every-good-path](the-log-takes-every-good-path.md): racing small entries down several feeds, short cuts, and a slow line with two upstreams
- [datagrams-under-the-connections](datagrams-under-the-connections.md): repair packets and a remembered rate, against one more feed, quic-go and kcp-go
- [short-cuts-for-every-size](short-cuts-for-every-size.md): shipments over short cuts, holding an entry for its chunks, which second copies pay, and one backoff
- [when-a-relay-forwards](when-a-relay-forwards.md): on arrival, after applying, or after the disk
- [deltas](deltas.md): sending a chunk as an edit of the one that it replaces
- [deltas-in-packs](deltas-in-packs.md): storing those edits as they came, without tying collection to them
- [one-base-for-many-deltas](one-base-for-many-deltas.md): reading a long line of small edits without a long chain
- [scattered-rows](scattered-rows.md): pairing bases by key, a quicker delta, hashing in eight lanes, and why row edits are not sent
- [big-commits](big-commits.md): why an import travels ahead of its entry
- [shipments-and-reading-through](shipments-and-reading-through.md): one stream for a commit of any size, and a log that never waits for it
- [a-busy-branch](a-busy-branch.md): three faults at 200 changes a second, and why the tree still lags by seconds there
- [short-shipments](short-shipments.md): one round of syncs for a commit of up to 2 MiB, and why records end at 14 KiB
- [keeping-the-queue-short](keeping-the-queue-short.md): a window that follows delay, so that small edits pass bulk
- [bulk-on-lossy-links](bulk-on-lossy-links.md): four ways to share a link with loss, jitter and other flows, and why that window went
- [siblings-in-a-chain](siblings-in-a-chain.md): a chain of replicas against a tree
- [siblings-in-a-fixed-tree](siblings-in-a-fixed-tree.md): a shape for each size, who leaves a slow sibling, datagrams inside a region, and far relays that fed each other
- [streaming-before-commit](streaming-before-commit.md): built, measured and removed
- [what-the-disk-cache-keeps](what-the-disk-cache-keeps.md): policies for a disk a twentieth of the data
- [reading-ahead](reading-ahead.md): cold scans over a long link
- [prefetching-by-dry-runs](prefetching-by-dry-runs.md): one way for every other cold walk to fetch ahead, and old commits on a replica
- [borrowing-an-upstream](borrowing-an-upstream.md): following another relay while one's own is dead or late
- [a-relay-that-refills](a-relay-that-refills.md): why replicas leave a relay that is fetching its data again, and the floor under first copies
- [first-copy](first-copy.md): the speed of a first copy, and an import beside small edits
- [resuming-a-copy](resuming-a-copy.md): keeping what an interrupted copy has fetched
- [restarts-holds-and-twins](restarts-holds-and-twins.md): why a start renews no hold and raises no duplicate
- [copying-in-one-order](copying-in-one-order.md): why the tiers of an empty tree did not overlap
- [a-copy-is-the-packs](a-copy-is-the-packs.md): copies of any size, as the records that the sender has stored
- [a-copy-is-a-replay](a-copy-is-a-replay.md): copies as streams of deltas, closing a gap under writes, and writing a commit once
- [catching-up](catching-up.md): entry by entry, or by snapshot, after days away

## The primary group

- [a-disk-cannot-tell-it-is-old](a-disk-cannot-tell-it-is-old.md): what a voter must do after every start
- [a-voters-full-disk](a-voters-full-disk.md): refusing writes in time, sitting out, and not being ready without the log
- [writing-during-the-barrier](writing-during-the-barrier.md): running a lone write while its voter hears from a majority
- [promotion-goes-forward](promotion-goes-forward.md): promoting a node that lacks a commit, and telling two promotions apart
- [a-position-is-used-once](a-position-is-used-once.md): holes after a promotion, writes in doubt, and a restored copy beside the living cluster
- [chunks-and-the-raft-log](chunks-and-the-raft-log.md): making a write's chunks durable with it, and applying it at most once
- [starved-voters](starved-voters.md): why elections repeated on a busy machine, and why the cause was the disk
- [a-slow-leader](a-slow-leader.md): who judges a leader that is alive, the trial that stops flapping, and detours round a cut link
- [clogged-links](clogged-links.md): why nothing committed under a leader that was heard, and what may be sent again
- [standing-in-turn](standing-in-turn.md): quick elections without split votes
- [the-raft-log-on-disk](the-raft-log-on-disk.md): what the one sync of each write costs
- [the-tail-in-memory](the-tail-in-memory.md): memory that stayed after two million changes, with no leak
- [a-voters-damaged-data](a-voters-damaged-data.md): recovering without destroying the last copy
- [a-snapshot-under-writes](a-snapshot-under-writes.md): spooling the Raft log while a voter copies
- [a-leader-that-cannot-supply](a-leader-that-cannot-supply.md): a wedge that only a starved machine showed
- [commits-a-second](commits-a-second.md): where the time of a one-row commit goes, and two targets that were missed
- [one-queue-for-a-branch](one-queue-for-a-branch.md): many writers on one branch, through all voters
- [seals](seals.md): telling a restored primary from a false report

## Storage

- [own-store-or-pebble](own-store-or-pebble.md): why the store has its own files
- [the-store-in-parts](the-store-in-parts.md): which jobs got a type and a lock of their own, and which could not
- [generational-collection](generational-collection.md): collecting without reading old data
- [space-comes-back](space-comes-back.md): collecting by the bytes that died
- [flushing-together](flushing-together.md): the tail of lag when nodes share a disk
- [giving-way](giving-way.md): collections and imports beside queries and small edits
- [memory-and-history](memory-and-history.md): a hard memory cap, the default memory, and ten times the history
- [store-cache-misses](store-cache-misses.md): what bounds applying and copying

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
- [settings-that-were-ignored](settings-that-were-ignored.md): where transactions end, and variables that did nothing
- [footprints](footprints.md): what a transaction depends on, and when it clashes
- [auto-increment](auto-increment.md): values that no two branches or primaries share
- [our-own-protocol-layer](our-own-protocol-layer.md): why the MySQL protocol is no longer the library's
- [the-default-branch](the-default-branch.md): where it is kept, and who judges names
- [direct-lookups](direct-lookups.md): key lookups without the planner
- [operators](operators.md): operators on stored fields, against cached plans
- [stale-reads](stale-reads.md): what a node may answer without a proof
- [cold-caches](cold-caches.md): what a query costs among 240 replicas, and five attempts to cut it
- [short-path-for-lookups](short-path-for-lookups.md): leaving out whole steps, where small cuts had failed
- [direct-updates](direct-updates.md): updating one row without the planner
- [edits-before-the-tree](edits-before-the-tree.md): batching a transaction's edits, and loading files
- [rows-without-the-parser](rows-without-the-parser.md): an `INSERT` of many rows, and `LOAD DATA`, on all cores
- [sorting-outside-memory](sorting-outside-memory.md): loads and indexes that are linear in their rows
- [writes-that-scanned](writes-that-scanned.md): small writes that grew with the table
- [writers-on-one-branch](writers-on-one-branch.md): taking turns instead of retrying
- [foreign-keys](foreign-keys.md): checks and cascades, also in replays and merges
- [finishing-a-merge](finishing-a-merge.md): conflicts without a working set
- [commits-that-own-earlier-writes](commits-that-own-earlier-writes.md): `dolt_commit` after autocommit, without a working set or a rewrite
- [merging-rows-that-changed-shape](merging-rows-that-changed-shape.md): tables without a primary key, and widened columns
- [the-past-by-time](the-past-by-time.md): `AS OF` a time answers from the log, or refuses
- [history-queries](history-queries.md): Dolt's diff, log and blame tables
- [rows-in-the-feed](rows-in-the-feed.md): the rows of each change, in pages
- [table-speed-beside-dolt](table-speed-beside-dolt.md): loads, scans and joins, with the cases that are slower
- [roots-for-dolt-clients](roots-for-dolt-clients.md): showing a log as the one root that Dolt expects
- [mirroring-a-dolt-server](mirroring-a-dolt-server.md): following a Dolt server by comparing states
- [following-dolts-journal](following-dolts-journal.md): every change of a Dolt server, or a marked gap
- [when-a-mirror-stops](when-a-mirror-stops.md): loops, and sources that went back in time

## Running it

- [what-a-monitor-sees](what-a-monitor-sees.md): a role without data, one source of targets, and where lag is measured
- [decisions-in-the-log](decisions-in-the-log.md): forgotten names, mirrors, tokens and retention as refs, and a mirror that goes stale
- [users-in-the-log](users-in-the-log.md): users as the names of refs, and the file that stays
- [passwords-without-tls](passwords-without-tls.md): how GDAL logs in, and why that is off by default
- [rights-and-protections](rights-and-protections.md): one place for writes, a filtered view for reads, and Dolt's requests by address
- [undo](undo.md): many refs back in one entry, a name that was taken meanwhile, and one user's changes
- [archives](archives.md): a relay that prunes later, a backup of any moment, and an undo below the floor
- [what-a-command-costs](what-a-command-costs.md): deleted refs made the search for twins quadratic, inside the state machine
- [joining-with-a-token](joining-with-a-token.md): what signs on line, and how a replica leaves
- [slow-stops](slow-stops.md): a drain that waited for machines that were lost
- [the-dashboard-says-what-it-does-not-know](the-dashboard-says-what-it-does-not-know.md): showing what is old, partial or unknown

## Measuring and checking

- [baseline](baseline.md): the first whole version, and its figures
- [figures-of-the-first-release](figures-of-the-first-release.md): its figures beside that version and Dolt
- [figures-of-the-second-release](figures-of-the-second-release.md): its figures on clean links, with reads and writes beside PostgreSQL and MariaDB
- [missed-targets](missed-targets.md): what stood in the way of each target that it missed
- [figures-of-the-third-release](figures-of-the-third-release.md): lossy links beside the second, and what it missed
- [figures-of-the-fourth-release](figures-of-the-fourth-release.md): changes of every size beside the third, the sweeps, and what is missed now
- [where-the-lag-goes](where-the-lag-goes.md): the way of a change to the last replica, and what did not shorten it
- [the-tail-is-a-crowd](the-tail-is-a-crowd.md): five more tries at it, and why none helped
- [measuring-lag](measuring-lag.md): timing 240 replicas without slowing them
- [benchmark-links](benchmark-links.md): slow links in the benchmark, from proxies to real packets
- [many-processes-on-one-machine](many-processes-on-one-machine.md): ports, starts and Go's runtime at a thousand nodes
- [simulator](simulator.md): what it runs, and whether it can fail
- [the-simulator-runs-the-real-follower](the-simulator-runs-the-real-follower.md): the production code in simulated time
- [fault-testing](fault-testing.md): checking the promises from outside, and what that found
- [the-storm](the-storm.md): faults on every way that data moves
- [rare-operations-in-the-storm](rare-operations-in-the-storm.md): what an operator does on a bad day, under load, and which old faults that finds
- [real-machines](real-machines.md): faults, wide-area lag and 1,000 replicas on virtual machines
- [faults-on-real-machines-with-datagrams](faults-on-real-machines-with-datagrams.md): siblings on many hosts and lossy links, under kills, cuts and power losses
- [core-review](core-review.md): faults that only reading found
- [sql-review](sql-review.md): careless and hostile statements, and variants of input files
- [sql-checked-from-outside](sql-checked-from-outside.md): other spellings of each mended fault
- [newcomers-read](newcomers-read.md): faults at the edges, found by reading the tree and following the docs
- [upgrading-a-loaded-cluster](upgrading-a-loaded-cluster.md): the order of an upgrade, and what happens in another
- [changed-tests](changed-tests.md): whether the tests that were changed after failing are still as strict
