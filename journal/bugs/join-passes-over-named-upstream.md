# After an election, `join` ignores the token's `--upstream` if that relay is down

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49d003f.

**How it showed.** The new replica listed another relay for good, and nothing said so.

**Cause.** A leader knew a relay's address only from its reports, and without one fell back to the relays that serve.

**Fix.** The roster keeps a relay's address. If no relay that a token names has one yet, the join is refused. For a
token that names none, a leader that is too new to have heard a relay gives it out, where it gave the primaries.

**Test.** `TestANewLeaderKnowsTheAddressOfARelayThatItHasNotHeard` in `internal/replication/roster`, and
`TestWhichUpstreamsANewLeaderGivesOut` in `internal/node`. Both were seen to fail without the fix.

**Cost.** One more optional field in the roster, which an earlier release drops.
