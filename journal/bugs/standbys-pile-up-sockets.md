# A relay whose dials to the voters are dropped holds hundreds of sockets

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [standbys](../standbys.md). No release had it.

**How it showed.** A firewall dropped a relay's packets to three voters. After 125 s the relay had 280 sockets that waited for an answer, and sent 45 packets a second at the firewall.

**Cause.** A link whose dial times out is measured by one more dial, which may take minutes. Each dial opens another socket every second. A trial had ended before any
dial could time out, but a standby never ends.

**Fix.** Only a listed upstream is measured so (`follower/link.go`). A link that needs over 10 s for a handshake is no short cut.
A first try put the check into `measureIfLate`, which a failed request calls under the lock. The simulator found that deadlock.

**Test.** `TestARelayThatIsWalledOffFromTheVotersHasOneDialOpenToEach` in `internal/verify/sim`, which was seen to fail without the fix.

**Cost.** Such a relay still dialled each voter for good, with up to 30 sockets and 14 packets a second for three, until standbys [only knocked](../a-short-cut-in-doubt.md#knocking). Before standbys it fell nearly silent within a minute,
but took 19 s to use a voter once the firewall was gone, against 0.4 s now. These are single runs. `discover = false` or `feeds = 1` ends the dials.
