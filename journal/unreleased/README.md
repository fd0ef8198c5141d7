# Work that was never released

Three trees failed their checks, and were not released. They are in the history without their effect. Much of their work was ported later,
and those pages have moved to [the journal](../README.md). The pages here are kept for what was tried and measured. **They describe those
trees and not the product,** and the commits that they name may not be in the history.

## After 9cc68fa

This tree, `1b4eab5`, had a datagram transport, archives and work on speed. A fault test failed on it, and its storms had 817 violations of
"available". Its mends of bugs were taken again one at a time, and are in [the list of bugs](../bugs/README.md).

| Page | What the product has |
|---|---|
| [A copy is the packs](a-copy-is-the-packs.md) | [A copy in volumes](../a-copy-in-volumes.md), since this one began again when it was killed |
| [Short cuts for every size](short-cuts-for-every-size.md), [short shipments in the Raft log](short-shipments.md) and [200 changes a second on one branch](a-busy-branch.md) | [One link for every size](../one-link-for-every-size.md) |
| [Reading the past by time](the-past-by-time.md) | [Dates by the middle clock](../dating-by-the-middle-clock.md) |
| [Merging rows that changed shape](merging-rows-that-changed-shape.md) | [Merges in which both sides migrate](../both-sides-migrate.md) |

It was measured [beside `9cc68fa`](figures-of-the-fourth-release.md), and [under faults on real machines](faults-on-real-machines-with-datagrams.md).

## After 49fb151c

This tree, `81774e5b`, had more work on speed and features, and two runs of CI failed on it. [Its core was ported later](../porting-the-core.md).
The storm's failure in CI is best explained by [a bug of writes at followers](../bugs/followers-write-is-refused-for-one-voters-trouble.md), which were ported with its fix.
Its logs were lost, so that is not proved.

| Page | What the product has |
|---|---|
| [A deputy at the leader](81774e5b/a-deputy-at-the-leader.md) | [Second runs in the branch's queue](../more-work-in-the-queue.md#second-runs) |
| [A transaction at a distant voter](81774e5b/a-transaction-at-a-distant-voter.md) | [Writes on a premise](../proposing-on-a-premise.md). That tree took its further design back too |
| [What holds small commits back](81774e5b/what-holds-small-commits-back.md) | Nothing, since no trial gained more than the noise |
| [No entry waits for its shipment](81774e5b/no-entry-waits-for-its-shipment.md) | An entry may still be [held for 600 ms](../one-link-for-every-size.md#entries-whose-data-is-late) |
| [Behind a full line](81774e5b/behind-a-full-line.md) | Some of its cures, such as those for [floods](../bugs/flood-over-many-branches.md) and for [data that crosses twice](../bugs/cold-read-outlasts-full-link.md) |
| [The stages of a copy](81774e5b/the-stages-of-a-copy.md) | [Volumes](../a-copy-in-volumes.md), without the work on several cores |
| [Merging rows that changed shape](81774e5b/merging-rows-that-changed-shape.md) | [Its merge of schemas](../both-sides-migrate.md), but not its pairing of columns by tags |
| [One pass of types](81774e5b/one-pass-of-types.md), and [one table of comparisons](81774e5b/one-table-of-comparisons.md) | [A list of corrections](../sql-by-stage.md) |
| [A layer's id as its primary key](81774e5b/layer-ids.md) | Nothing. [A narrower rule](6692ce9a/layer-ids.md) was built later |

It was measured [after showing first](81774e5b/figures-after-showing-first.md), [at its end](81774e5b/figures-of-the-fifth-release.md) and
[on real machines](81774e5b/real-machines-and-small-packets.md), and [checked from outside](81774e5b/checked-from-outside-at-a1f7ef02.md).

### Its bugs

| Grade | Bug | In the product |
|--:|---|---|
| 1 | [A mirror follows a restore that is collected at once](../bugs/restore-then-gc-followed.md); [a unique text takes equal values](../bugs/unique-text-takes-twins.md) | fixed |
| 2 | [A `DELETE` counts cascaded rows](../bugs/delete-counts-cascaded-rows.md); [a lost entry and a leftover cancel](../bugs/index-compared-by-count.md); [a fraction matches a member](../bugs/fraction-matches-a-member.md); [types differ by statement](../bugs/types-differ-by-statement.md); [edits follow a table that only looks renamed](../bugs/squash-passes-new-table-off-as-renamed.md) | fixed |
| 2 | [A read lock takes a container of the same process id back](../bugs/dump-program-by-pid.md) | fixed in part, and the rest is documented |
| 2 | [A merge takes any table that is renamed into place for a copy](81774e5b/bugs/merge-takes-any-table-for-a-copy.md) | never there, since such a copy clashes |
| 3 | [A big commit chases its branch](../bugs/a-big-commit-chases-its-branch.md); [a voter rests though it has room](../bugs/a-voter-rests-though-it-has-room.md); [a damaged node drains for long](../bugs/damaged-node-drains-for-ten-seconds.md) | fixed |
| 3 | [The same migration](../bugs/same-migration-refuses-merge.md), [a wider column](../bugs/wider-column-strands-branches.md) or [unnamed keys](../bugs/merge-refuses-unnamed-keys.md) refuse a merge | fixed |
| 3 | [A flood over many branches](../bugs/flood-over-many-branches.md); [a backlog is never detached](../bugs/backlog-in-the-log-is-never-detached.md); [a near replica's always is](../bugs/near-replica-gets-its-bundles-detached.md); [a shipment hangs](../bugs/download-ends-another-upstreams-detour.md); [a relay shuns its upstream](../bugs/relay-shuns-a-blameless-upstream.md) | fixed |
| 3 | [A branch at a hash is refused while a follower fills in its log](../bugs/branch-at-a-hash-is-refused-while-the-log-fills.md) | brought over |

## After 10173b19

The tree `6692ce9a`, which is `8e465301` in the history, was refused for a test that failed by chance. Its fixes, its moves of packages, its manual and
its work on speed are in the product. Its features were taken out by the next commit, since the release after it only mends. Reverting that commit brings them back.

| Page | The feature |
|---|---|
| [A first group on empty volumes](6692ce9a/bootstrap.md) | `relaychain bootstrap` |
| [Since when a branch is idle](6692ce9a/expiry.md) | `relaychain expire` |
| [A layer's id as its primary key](6692ce9a/layer-ids.md) | `NOT NULL UNIQUE AUTO_INCREMENT` as a key |
| [A later grant](../bugs/publication-leaks-by-a-later-grant.md) | `--all` for `relaychain_publish` |
