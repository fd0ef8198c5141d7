# A new URL in `mirrors` that names a clone of the source deletes every branch but one

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](new-host-name-pauses-mirror.md), at 92d561b.

**How it showed.** The mirror had followed a server through a collection, or its backup. Given the URL of a `dolt clone`
of that server, it deleted three branches and went on.

**Cause.** A source at a new URL counted as the same if it had the mirror's last state. A clone copies the server's
files, and so has it.

**Fix.** One that has a single branch and remote-tracking refs, as a clone has, gets the checks of a first copy. That sign was
[later replaced](moved-clone-without-remote-deletes-branches.md).

**Test.** `TestAnotherURLOfACloneThatHasTheSourcesFilesPauses` in `internal/dolt/mirror/restores_test.go`. Seen to fail
without the fix.

**Cost.** That of the later fix.
