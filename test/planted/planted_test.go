// Package planted shows that the checks can fail. It builds the product with one bug at a time, through the compiler's
// overlay so that the tree is untouched, and demands that a check notices.
//
//	make planted FLAGS=-v
package planted

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/test/harness"
)

var (
	plant     = flag.String("plant", "", "the checks to run against each bug: sim, faults, or both with a comma")
	buildOnly = flag.Bool("build-only", false, "fill $"+harness.ProgramsVariable+", and run no check")
)

const root = "../.."

// edit replaces the only occurrence of some text in a file under internal.
type edit struct{ file, old, planted string }

const (
	random          = "TestRandomClusters"
	randomReal      = "TestRandomRealGroups"
	leads           = "rl.seat.standing().Leader == rl.name"
	findOrphans     = "findOrphans(ctx *sql.Context, l *table.Link) error {"
	checkProtection = "checkProtection(c reflog.Change) error {"
)

// A bug that two layers guard against is planted in both.
var bugs = []struct {
	name  string
	edits []edit
	// sim and faults name the tests of each kind that should notice, if any should.
	sim, faults string
}{
	{"ignore the hold", []edit{
		{"replication/roster/floor.go", "m.Durable < floor && !limits.Expired(m)", "false"},
	}, random, "TestReplicasReturnAfterThreeDaysOfChurn"},
	{"merge a snapshot", []edit{
		{"store/replace.go", "head, []*refs.Run{run}, run.Count", "head, append(next.Refs, run), run.Count"},
	}, random, "TestFollowersPastTheirHoldAreResynced"},
	{"skip the child check", []edit{
		{"store/whole.go", "return fresh, w.checkPresent(needed)", "return fresh, nil"},
	}, random, "TestPrunedChunksComeBack"},
	{"apply a duplicate", []edit{
		{"replication/protocol/follower.go", "case e.Position <= head.Position ||", "case false ||"},
		{"model/reflog/apply.go", "if e.After() != h.Position {", "if e.Position <= h.Position { " +
			"return Head{Mark: e.Mark, Digest: e.Digest}, nil }; if e.After() != h.Position {"},
	}, "TestAnEntryThatComesTwice", "TestNemesis"},
	{"answer before the first proof", []edit{
		{"replication/protocol/freshness.go", "f.Settled != 0 && now-f.CurrentAt <= bound",
			"f.Settled == 0 || now-f.CurrentAt <= bound"},
	}, random, "TestAFollowerRecoversByItself"},
	{"reuse an incarnation", []edit{
		{"model/reflog/propose.go", "change.Incarnation = head.Position + 1", "change.Incarnation = 1"},
		{"model/reflog/encoding.go", "(c.Kind == Create) == (c.Incarnation == position)", "true"},
	}, random, "TestDeleteAndRecreateBehindALaggingRelay"},
	{"pass on an old proof", []edit{
		{"replication/protocol/freshness.go", "ticket := Ticket(f.freshness.last.ID + 1)",
			"ticket := max(f.freshness.Answered, 1)"},
	}, random, "TestARingFallsToHeartbeats"},
	{"collect what only the log reaches", []edit{
		{"store/mark.go", "if p.store.opts.KeepHistory {", "if false {"},
	}, random, "TestReplicasReturnAfterThreeDaysOfChurn"},
	{"let a transaction hold nothing", []edit{unpinned}, "TestALongTransaction/on_a_caching_replica", ""},
	{"let a transaction hold nothing, at random", []edit{unpinned}, random, ""},
	{"answer only from a caching relay's own store", []edit{noPassingUp}, "TestALongTransaction/below", ""},
	{"answer only from a wiped relay's own store", []edit{noPassingUp}, "TestATransactionMovesToARelay", ""},
	{"take an orphan for present", []edit{
		{"store/whole.go", "return fresh, w.checkPresent(needed)", "return fresh, nil"},
	}, "TestABranchIsCreatedAgainAtAnOrphan", ""},
	{"trust the cache", []edit{
		{"replication/diskcache/segment.go", "checksum(addr, packed) == binary.LittleEndian.Uint64(record[4:])",
			"true"},
	}, "TestASpoiltCache", ""},
	{"forget a gap at a start", []edit{
		{"store/gap.go", "loadKeeps() error {", "loadKeeps() error { delete(s.state.Load().notes, noteGap)"},
	}, "TestAKillAtEveryStep", ""},
	{"end the hold after a third of it", []edit{
		{"replication/roster/floor.go", "m.Held > l.Hold", "m.Held > l.Hold/3"},
	}, "TestNodesReturnAfterALongAbsence", ""},
	{"take a copy for no progress", []edit{
		{"replication/roster/floor.go", "a.Durable > m.Reached || a.Copied > m.Copied", "a.Durable > m.Reached"},
	}, "TestASlowFirstCopyKeepsItsHold", ""},
	{"change keep without a gap", []edit{
		{"store/gap.go", "{noteKeep: note}", "{noteKeep: note, noteGap: nil}"},
	}, "TestKeepChanges", ""},
	{"keep the file of a shipment", []edit{
		{"replication/transfer/depot.go", "if idle && (", "if false && idle && ("},
	}, "TestASpoiltShipment/cut_and_rolled_back", ""},
	{"keep the chunks of a shipment that was rolled back", []edit{
		{"replication/transfer/unload.go", "defer lease.Release()", "_ = lease"},
	}, "TestASpoiltShipment/undisturbed_and_rolled_back", ""},
	{"let a race leave an orphan", []edit{
		{"sql/table/merge/foreignkeys.go", findOrphans, findOrphans + " return nil;"},
	}, "", "TestStorm$"},
	{"ignore a protection", []edit{
		{"model/access/policy.go", checkProtection, checkProtection + " return nil;"},
		{"model/access/ahead.go", "return p.RequireUnprotected(ref, cannotBeLost)", "return nil"},
	}, "", "TestStorm$"},
	{"send a follower's unanswered write again", []edit{
		{"sql/vcs/errands.go", "t.repo.lookFor(ctx, request, after, t.repo.uplink.Settle(ctx) == nil, unanswered)",
			"landing{}, errOvertaken"},
	}, "", "TestAFollowersWriteWhoseAnswerIsDropped"},
	{"leave a near relay that makes progress", []edit{leavesHome}, "TestReplicasGoBackToARelay|TestReplicasWaitFor", ""},
	{"give each replica of a region its own copy", []edit{noCouriers}, "TestOneReplicaFeedsARegion", ""},
	{"do both, so that the copies on a full link multiply", []edit{leavesHome, noCouriers}, "TestAFullLink", ""},
	{"keep every bundle with its entry", []edit{attached}, "TestABurstDelaysNoOtherBranch", ""},
	{"do all three, so that a burst brings a region down", []edit{leavesHome, noCouriers, attached}, "SoonAfterABurst$/no_spare", ""},
	{"keep every bundle with its entry in a storm", []edit{attached}, "TestAStormBehindANarrowLine", ""},
	{"unpack a shipment while its bases are fetched", []edit{
		{"replication/transfer/backlog.go", "if waits {", "if false && waits {"},
	}, "TestShipmentsThatFollowALostOne", ""},
	{"ask for all detached bundles at once", []edit{
		{"replication/transfer/detach.go", "if before >= fetchAhead || fetching >= maxFetching {", "if false {"},
	}, "TestABacklogOfMoreBundles", ""},
	{"fill the gaps of siblings from afar", []edit{
		{"replication/transfer/pull.go", `courier.Address != "" &&`, "false &&"},
	}, "TestSiblingsFillTheirGaps", ""},
	{"trust a courier", []edit{
		{"replication/follower/courier.go", "case !signedRecord(body).isSignedBy(p.Key):", "case false:"},
		{"replication/follower/receive.go", "if !next.isFirstHand {", "if false {"},
	}, "TestAFaultyCourier", ""},
	{"trust a source", []edit{
		{"replication/transfer/load.go", "chunk.Verify(l.opts.Format, l.addrs[i], l.data)",
			"chunk.Chunk{Addr: l.addrs[i], Data: l.data}, nil"},
	}, "TestASourceThatSendsBadChunks", ""},
	{"acknowledge before the sync", acknowledgesEarly("true"), "TestAConfirmedWriteOutlives", ""},
	{"acknowledge before the sync, at random", acknowledgesEarly("true"), randomReal, ""},
	{"let only the leader count itself before its sync", acknowledgesEarly(leads), "TestAConfirmedWriteOutlives", ""},
	{"let only the others acknowledge before their syncs", acknowledgesEarly("!(" + leads + ")"), "TestAConfirmedWriteOutlives", ""},
}

var (
	unpinned = edit{"replication/follower/host.go", "h.f.pins.lowest(h.neededWithoutViews())",
		"h.neededWithoutViews()"}
	leavesHome  = edit{"replication/protocol/near.go", "if inUse && !f.locality.isFar(u) &&", "if false && inUse && !f.locality.isFar(u) &&"}
	noCouriers  = edit{"replication/protocol/siblings.go", "case s.isFar(u):", "case false && s.isFar(u):"}
	attached    = edit{"replication/protocol/window.go", "if !w.entriesFirst ||", "if true || !w.entriesFirst ||"}
	noPassingUp = edit{"replication/transfer/passup.go", "addresses[:min(len(addresses), 1)], hops < maxHops",
		"nil, false"}
)

// acknowledgesEarly tells the core that a record is in the Raft log before it is, if a condition holds.
func acknowledgesEarly(condition string) []edit {
	const (
		write   = "rl.seat.retryOnDisk(ctx, troubleLog, func() error { return rl.appendRecord(ctx, record) })"
		written = "rl.seat.tell((*consensus.Core).Written)"
	)
	return []edit{{"primary/disk.go", "if " + write, "if " + condition + " { " + written + "; " + write + " } else if " + write}}
}

// builder returns one that plants the edits.
func builder(t *testing.T, name string, edits []edit) harness.Builder {
	module, err := filepath.Abs(root)
	require.NoError(t, err)
	overlay := harness.Overlay{}
	for _, e := range edits {
		require.NoError(t, overlay.Apply(filepath.Join(module, "internal"), harness.Edit{File: e.file, Old: e.old, New: e.planted}))
	}
	dir := filepath.Join(cmp.Or(os.Getenv(harness.ProgramsVariable), t.TempDir()), "planted", name)
	return harness.Builder{Root: module, Dir: dir, Overlay: overlay}
}

// A build keeps several cores busy, and so does a cluster. A simulation takes one.
var builds, clusters = make(chan struct{}, 1+runtime.NumCPU()/4), make(chan struct{}, 1+runtime.NumCPU()/6)

func takeTurn(turns chan struct{}) (end func()) {
	turns <- struct{}{}
	return func() { <-turns }
}

// prepare builds what a check needs.
func prepare(t *testing.T, b harness.Builder, check string) (job harness.Job) {
	defer takeTurn(builds)()
	kind, pkg := harness.Ordered, "./internal/verify/sim"
	if check == "faults" {
		product, err := b.Product()
		require.NoError(t, err)
		kind, pkg, job.Env = harness.Ordinary, "./test/faults", []string{harness.BinaryVariable + "=" + product}
	}
	programs, err := b.Tests(kind, pkg)
	require.NoError(t, err)
	job.Program, job.Args, job.Timeout = programs[0], []string{"-test.failfast"}, 30*time.Minute
	return job
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	order, err := strconv.ParseUint(os.Getenv(harness.SeedVariable), 10, 64)
	if err != nil { // go test has started this
		order, err = harness.OrderOf(os.DirFS(root))
		require.NoError(t, err)
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			// Even without -plant, this checks that the edits still fit the code.
			b := builder(t, bug.name, bug.edits)
			for check, pattern := range map[string]string{"sim": bug.sim, "faults": bug.faults} {
				if pattern == "" || !slices.Contains(strings.Split(*plant, ","), check) {
					continue
				}
				t.Run(check, func(t *testing.T) {
					job := prepare(t, b, check)
					if *buildOnly {
						return
					}
					if check == "faults" {
						defer takeTurn(clusters)()
					}
					job.Run, job.Order = pattern, order
					outcome, err := job.Do(t.Context())
					require.NoError(t, err)
					t.Log(outcome.Report(!outcome.Failed()))
					require.True(t, strings.Contains(outcome.Report(false), "--- FAIL"), "the bug went unnoticed")
				})
			}
		})
	}
}
