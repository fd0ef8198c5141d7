# Telling a restored primary from a false report

**Problem.** A lone voter that is restored from a backup cannot tell, so it believed any follower that named an entry which it lacked, and stopped
until an operator ran `promote`. So any replica's key could stop all writes with one made-up position. `TestAFalseReportStopsNothing` did.

The evidence must be something that only the group can make, and that the restored group can still check. The primaries' key files
already share a secret, which follows from the authority's key and so survives restores and promotions.

## Options

- **Believe only several followers.** A relay speaks for any name, and a cluster may have one follower.
- **Authenticate proofs.** Nothing is added to an entry. But a follower asks for a proof only every 2 s, so a restore that lost only the last
  two seconds would go unnoticed, and the group would write a second history. Followers would also have to save their latest proof.
  No scheme that is off the entries' path closes that gap: a follower can have the first lost entry and nothing later.
- **Sign entries.** Followers could then distrust relays too, at the price of a signature check for each entry on each node. The primary needs none of that.
- **Seal entries** (chosen). Each voter ends an entry with 8 bytes of HMAC-SHA-256 of its epoch, position and hash. A follower keeps the seal of
  its head, and shows it in joins and reports. It is checked only when one of those contradicts the group.

The aim was to add no work to the path of an entry, and that was missed by a little: `BenchmarkSeal` takes 150 ns and no allocation,
once on each voter, and each hop carries 8 more bytes. Only a guess sent to the leader can test a seal, so 63 bits are enough.

## Two things that shaped it

**The seal is outside the hash.** After an upgrade a voter replays writes from its Raft log that followers already have from the old release.
With the seal inside, or a new version byte, the two would differ, and the group would contradict itself.

**A promoted follower has no secret yet,** and leaving its epoch's first entry unsealed looked harmless. But that entry is all that
its followers can show an old group that comes back before the next write. `promote` now takes the secret from the authority.

## What is left

- While its last entry is from before there were seals, a group believes reports as it used to. Afterwards it ignores unsealed ones.
- A follower of the earlier release cannot read a sealed entry, so followers must be upgraded first.
- A relay can still report and join under any name. That can cost other followers a resync or a restart's wait, or hold the floor, but no longer stops
  writes. Closing it needs each follower to sign its reports, and the leader to check a thousand signatures a second.
