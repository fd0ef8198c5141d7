# Frequent deletes of other refs keep a mirror or a push from creating a branch

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model's search for the false refusals of [k10](k10-stale-mirror.md), at b8a9ce9.

**How it showed.** With 100 ms between the voters and 34 deletes a second in another database, a mirror's new branch had
not arrived after 20 s, nor anything behind it, and a push took 12 s. With 57 a second the push had not ended after 30
s.

**Cause.** Deleted names are not remembered, so such a creation is refused if any ref at all was deleted since its
writer read the log. It needs one round of the voters without a delete.

**Fix.** A mirror's entry swaps its cursor, which shuts out a late or repeated creation by itself, so it drops that
condition. A push has nothing of the kind, and keeps it. After three refusals it asks all voters to put off deletes for the time of
three more tries, and at most 2 s (`internal/primary/lulls.go`). That is only for fairness, and no rule of the log changes. With 100 ms
between the voters and 40 deletes a second, a push had not ended after 25 s. With the fix six took 3 to 7 s each.

**Ways that were not taken.** Dropping the condition for a push would let a request whose outcome was unknown
land after a delete. Looking up the deleted names when the command is applied would differ between voters that have
pruned differently. Keeping the last delete for each of some hundred hashes of names would do, but it is new replicated
state that voters of 9cc68fa drop, and voters that disagreed on it would make different entries. A fence that every
creation swaps would make pushes starve each other instead.

Two more ways were worked out, and not built. A starved push could first record its intent under the branch's name, and then create the
branch only while that record stands. That is safe only if every other creation of the name removes the record, in SQL and on every voter,
so each would carry a guard. Or the leader could drop the condition as it appends the command, once it has found that no earlier command
touches the name. But it would have to decode all that it has appended and not yet applied, inside the consensus code. Both put every
write at risk for a wait that needs dozens of deletes a second, and loses nothing.

**Test.** `TestDeletesInOtherDatabasesDoNotHoldAMirrorUp` in `internal/dolt/mirror`, seen to fail without the fix, and
`TestADeposedLeadersCreationDoesNotOutliveALaterDelete` beside it. `TestDeletesInOtherDatabasesDoNotHoldAPushUp` in
`internal/dolt/remote` was the expected failure, and was seen to fail without the lull. `internal/primary/lulls_test.go` tests the voters' part.

**Cost.** While such a push starves, a delete waits up to 2 s. The request travels as a notice that earlier releases take and ignore, so their
voters do not give way. Nor is a lull long enough if the voters are much over 300 ms apart.
