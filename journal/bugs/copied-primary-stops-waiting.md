# A primary that is put back from a copy serves without the follower that has more

- **Grade:** 1
- **State:** fixed

**Found by** a model-run check of the arguments in [two](rolled-back-voters-reuse-position.md) [other](reboot-witnesses-lag.md) bugs, at d7880a28.

**How it showed.** Its files showed that they were copies, and yet it took writes at used positions:

| The copy | Cause |
|---|---|
| was from before the first follower | An empty roster left nobody to wait for |
| lacked writes that only a joined replica had | That replica left the roster by its silence, which ended the wait |
| included the record in `/dev/shm` | The record passed for the machine's own memory |

**Cause.** As in the table.

**Fix.** Copies that know no follower wait for one, or for `voter vouch`. Nobody leaves the roster during the wait. Beside
copied files, a record that was made after their mark is no memory.

**Test.** `test/operations/copiedprimary_test.go`. Each of the three was seen to fail without its part.

**Cost.** If most primaries of a cluster without followers move to new machines at once, an admin must vouch. So must one
if a joined replica never comes back after such a move. `up` vouches for a folder that has no followers.
