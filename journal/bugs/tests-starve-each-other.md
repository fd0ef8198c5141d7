# The project's tests starve each other, and a different one fails now and then

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** the project's CI, at 41a8bc7.

**How it showed.** Under the race detector, `TestAWriteInDoubtBelongsToTheNewEpochUnlessANodeShowsIt` took 36 s instead of 6, and a
promoted voter had not elected itself after the 5 s that a read waits. The same code had passed on a machine like it.

**Cause.** Two things took the processor from tests that run on the real clock.

- The simulation of the consensus kept all 32 cores busy for nine minutes, beside the other packages. The race detector could find
  nothing in it, since the consensus has no goroutines.
- The primaries' tests allocate 30 GB, mostly for Raft logs on disks in memory. The race detector maps the shadow of each big allocation
  afresh. Half of the processor's time went to the kernel, and a goroutine that slept for 50 ms woke up to 2 s late.

The failure itself was not repeated; these causes were measured on three cores.

**Fix.** `make test` gives a turn each to the packages that keep all cores busy, to the fault tests, and to the rest. `make race` leaves
the consensus out, runs few tests at once, and has the detector clear its shadow in place. That cut the kernel's time for the primaries'
tests from 6.6 to 1.4 minutes. No test's limit, workload or seed changed. Running only fewer packages at once had not been enough.

**Test.** None can show it. Whole runs of `.ci/run` are the evidence.

**Cost.** `make test` overlaps less of its work, and `make race` has less to do.
