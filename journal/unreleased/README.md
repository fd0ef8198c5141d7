# Work that was never released

After `9cc68fa` came work on a datagram transport, archives and speed. A fault test failed on it, and its storms had 817 violations of
"available", so it was not released. Its tree is commit `1b4eab5`, which is in the history without its effect. Its mends of bugs were
taken again one at a time, and are in [the list of bugs](../bugs/README.md).

These entries are kept for what was tried and measured. **The paths that they describe are not in the product,** and the commits that
they name are not in the history.

- [Two hundred changes a second on one branch](a-busy-branch.md)
- [A copy is the packs](a-copy-is-the-packs.md)
- [A position is used once](a-position-is-used-once.md)
- [A relay that refills](a-relay-that-refills.md)
- [A slow leader, and a link that is cut](a-slow-leader.md)
- [Clogged links between voters](clogged-links.md)
- [Decisions in the log](decisions-in-the-log.md)
- [Faults on real machines, with datagrams](faults-on-real-machines-with-datagrams.md)
- [The fourth release beside `9cc68fa`](figures-of-the-fourth-release.md)
- [Merging rows that changed shape](merging-rows-that-changed-shape.md)
- [Rare operations in the storm](rare-operations-in-the-storm.md)
- [Short cuts for every size](short-cuts-for-every-size.md)
- [Short shipments ride in the Raft log](short-shipments.md)
- [Starved voters](starved-voters.md)
- [Reading the past by time](the-past-by-time.md)
- [What a command costs the state machine](what-a-command-costs.md)

## After 49fb151c

More work on speed and features followed `49fb151c`, and two runs of CI failed on it. Its tree is commit `81774e5b`, which is in the history
without its effect. [Its new pages](81774e5b/) are kept as they were, so their links hold only in that tree. [Its core was ported later](../porting-the-core.md), and those pages have moved to the journal. These of its bugs were also in `49fb151c`:

| Grade | Bug | Now |
|--:|---|---|
| 1 | A mirror follows a restore that is collected at once | brought over |
| 1 | [A unique text takes equal values](81774e5b/bugs/unique-text-takes-equal-values.md) | brought over |
| 2 | [A `DELETE` counts cascaded rows](81774e5b/bugs/delete-counts-cascaded-rows.md) | brought over |
| 2 | A read lock takes a container of the same process id back | brought over; [a part is open](../bugs/dump-program-by-pid.md) |
| 2 | [A lost entry and a leftover cancel](81774e5b/bugs/lost-entry-and-leftover-cancel.md) | brought over |
| 2 | [A fraction matches a member](../bugs/fraction-matches-a-member.md); [types differ by statement](../bugs/types-differ-by-statement.md) | open; not brought over |
| 3 | [A big commit chases its branch](81774e5b/bugs/a-big-commit-chases-its-branch.md); [a voter rests though it has room](81774e5b/bugs/a-voter-rests-though-it-has-room.md); [a damaged node drains for long](81774e5b/bugs/damaged-node-drains-for-ten-seconds.md) | brought over |
| 3 | [The same migration](81774e5b/bugs/same-migration-refuses-merge.md), or [a wider column](81774e5b/bugs/wider-column-strands-branches.md), refuses a merge | mended |
| 3 | A flood over many branches | [open](../bugs/flood-over-many-branches.md) |
| 3 | [Unnamed keys refuse a merge](81774e5b/bugs/merge-refuses-unnamed-keys-and-documents.md) | [mended](../both-sides-migrate.md) |
| 3 | Probably, by reading: [a backlog is never detached](81774e5b/bugs/backlog-in-the-log-is-never-detached.md), [a near replica's always is](81774e5b/bugs/near-replica-gets-its-bundles-detached.md), [a shipment hangs](81774e5b/bugs/download-ends-another-upstreams-detour.md), [a relay shuns its upstream](81774e5b/bugs/relay-shuns-a-blameless-upstream.md) | not yet tried or brought over |

The storm's failure in CI is best explained by [a bug of writes at followers](../bugs/followers-write-is-refused-for-one-voters-trouble.md), which were ported with its fix.
Its logs were lost, so that is not proved.
