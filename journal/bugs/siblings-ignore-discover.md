# With `discover = false`, replicas still dial other replicas

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** Three replicas made 12 calls to each other during a commit of 5 MB.

**Cause.** A replica offered to share, and followed a referral, without a look at the setting.

**Fix.** Without `discover` it does neither. A change of the setting takes effect at once.

**Test.** `TestWithoutDiscoverAReplicaDialsNoSibling` in `internal/verify/sim/siblings_test.go`, seen to fail without
the fix.

**Cost.** With `discover = false`, a relay sends each of its replicas a whole copy of a big commit.
