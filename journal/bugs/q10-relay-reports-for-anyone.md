# A relay's key can report under any follower's name

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** reasoning, in the journal of 9cc68fa.

**How it showed.** Such reports can hold the floor, force resyncs, or keep followers from their names.

**Cause.** Reports were not signed, and with `discover` any follower may lawfully report through any relay.

**Fix.** A follower signs each report and join with its own key, and adds its certificate, so the leader needs no list of
keys. Each node marks what it had from another than the named follower, and the leader checks the signature of what is
marked. Once a follower has signed, the roster says so, and a marked message without a signature is refused. A voter of
9cc68fa drops both the mark and the signature, so reports go on while the voters are upgraded. A relay of
9cc68fa drops signatures too, so none is demanded [while such a relay is a member](old-relay-silences-upgraded-replica.md).
For a replica that signs nothing, its relay passes on the certificate of the connection, and the leader enrols no unsigned name
without one. So a relay cannot make a replica up, and one of 9cc68fa can still come back.

| Other option | Why not |
|---|---|
| Believe a relay only about the nodes that list it | A follower borrows any relay, and it is the relay that says what a follower lists |
| Demand a signature from every name | A follower of 9cc68fa that was away during the upgrade could not come back |
| Sign the encoded report | A relay drops the fields of a later release, and followers are upgraded first |
| Send the certificate only with the join | A running follower does not join again after a promotion, an upgrade of the leader or a renewal |

That left a relay's word for any replica that had never signed. With [one version of the protocol](../one-protocol-version.md)
every follower signs, so a marked message without a signature is always refused, and the introductions are gone. A relay can
still withhold or repeat what passes through it. Entries and proofs are not signed, which the README has under its limits.

**Test.** `TestARelayCannotSpeakForAFollower` and `TestARelayCannotMakeAFollowerUp` in `internal/primary`, and
`provenance_test.go` in `internal/replication/follower`.

**Cost.** A report grows by a signature. Its certificates [cross each link once](signed-reports-choke-uplink.md). The leader
checks one signature a second for each follower below a relay.
