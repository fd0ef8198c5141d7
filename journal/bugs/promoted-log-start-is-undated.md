# A promoted new follower refuses the times just before its first entry

- **Grade:** 3
- **State:** open

**Found by** a model-run reading of [the fix that fills in the log](new-replicas-promotion-erases-history.md), and then shown on the real program.

**How it showed.** The floor was 6. A replica that had yet to fill in its log was promoted, and copied the log from a relay. `AS OF` and `undo` then refused a
time between entries 6 and 7 with "does not go back that far", although the relay answered. Later times and all positions work. If the replica had filled
in its log before the primary was lost, that time worked too.

**Cause.** The time of the entry at the floor says since when the log is complete. That entry is pruned, and no hash covers its time alone. So a node takes it only
from a primary, and none is left. The same holds for a voter that copies the log from a relay while it serves.

**Fix.** None was built, and no answer is wrong.

**Weighed.** Taking the relay's word would let [a relay's key](relay-key-forges-history.md) make `AS OF` show a state before its time. Asking the primaries at
the snapshot helps only until the floor moves. One to try: let each node keep the last entry that it pruned, which the next one's hash vouches for. An entry
may have megabytes, so that needs a file of its own, and must not stop a full disk from pruning.

**Test.** `TestALogThatIsSalvagedFromARelayKnowsSinceWhenItIsComplete` in `internal/replication/transfer` is an expected failure.

**Cost.** None.
