package roster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// leader drives a roster as a primary would.
type leader struct {
	Roster
	Limits
	tracker *Tracker
	now     time.Duration
	head    reflog.Position
	counter uint64
}

func newLeader(limits Limits) *leader { return &leader{Limits: limits, tracker: NewTracker(0)} }

func (l *leader) join(name string, instance uint64, place string) (protocol.Process, error) {
	return l.admit(protocol.Join{Name: name, Role: status.Replica, Instance: instance, Place: place})
}

func (l *leader) admit(join protocol.Join) (protocol.Process, error) {
	if err := l.tracker.Admit(&l.Roster, join, l.now); err != nil {
		return protocol.Process{}, err
	}
	start, err := l.Join(join, 0)
	return protocol.Process{Name: join.Name, Start: start}, err
}

func (l *leader) mustJoin(t testing.TB, name string, instance uint64) protocol.Process {
	process, err := l.join(name, instance, "here")
	require.NoError(t, err)
	return process
}

func (l *leader) hear(report protocol.Report) {
	l.counter++
	report.Counter = l.counter
	l.tracker.Observe(&l.Roster, report, l.now)
}

// pass lets seconds go by, and reports whether the last of them needed a command.
func (l *leader) pass(seconds int) (proposed bool) {
	for range seconds {
		l.now += time.Second
		var p Progress
		if p, proposed = l.tracker.Progress(&l.Roster, l.Limits, l.head, l.now); proposed {
			l.Advance(p, Log{Head: l.head, Bytes: 100 * int64(l.head)})
		}
	}
	return proposed
}

func TestAHoldRunsOnlyWhileAMemberIsBehindWithoutProgress(t *testing.T) {
	l := newLeader(Limits{Hold: 10 * time.Second})
	r1 := l.mustJoin(t, "r1", 1)
	l.head = 5
	l.hear(protocol.Report{Process: r1, Durable: 5})
	require.False(t, l.pass(100), "an idle cluster writes nothing")
	require.EqualValues(t, 5, l.Rules.Floor)

	l.head = 20
	l.pass(8)
	l.hear(protocol.Report{Process: r1, Durable: 5, Copied: 1})
	l.pass(8)
	l.hear(protocol.Report{Process: r1, Durable: 6, Copied: 1})
	l.pass(8)
	require.EqualValues(t, 6, l.Rules.Floor)
	require.Equal(t, "r1", l.HeldBy)

	l.now += 1000 * time.Hour
	l.pass(1)
	l.tracker = NewTracker(l.now)
	require.EqualValues(t, 6, l.Rules.Floor, "a clock jump ends no hold")
	l.pass(2)
	require.EqualValues(t, 20, l.Rules.Floor, "a new leader does not restart one")
	_, problems := l.tracker.Describe(&l.Roster, l.Limits, l.now)
	require.Equal(t, status.HoldExpired, problems[0].Kind)
}

func TestRestartsAloneRenewNoHold(t *testing.T) {
	for name, c := range map[string]struct {
		// reports are what the process of one start says before it dies.
		reports func(start int) []protocol.Report
		holds   bool
	}{
		"silent":          {func(int) []protocol.Report { return nil }, false},
		"at one position": {func(int) []protocol.Report { return []protocol.Report{{Durable: 20}} }, false},
		"over the same log": {
			func(int) []protocol.Report { return []protocol.Report{{Durable: 10}, {Durable: 20}} }, false,
		},
		"in the same copy": {
			func(int) []protocol.Report { return []protocol.Report{{Copied: 100}, {Copied: 200}} }, false,
		},
		"further each time": {func(start int) []protocol.Report {
			return []protocol.Report{{Durable: reflog.Position(20 + start)}}
		}, true},
		"copying more": {
			func(start int) []protocol.Report { return []protocol.Report{{Copied: uint64(100 + start)}} }, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(Limits{Hold: 10 * time.Second})
			l.head = 100
			for start := range 30 {
				process := l.mustJoin(t, "r1", uint64(start+1))
				l.pass(1)
				for _, report := range c.reports(start) {
					report.Process = process
					l.hear(report)
					l.pass(1)
				}
			}
			require.Equal(t, c.holds, l.Rules.Floor < l.head, "the floor is %d", l.Rules.Floor)
		})
	}
}

func TestAMemberWhoseHoldRanOutGetsAnotherByProgress(t *testing.T) {
	for name, progress := range map[string]protocol.Report{
		"caught up": {Durable: 50}, "wiped and copying": {Copied: 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(Limits{Hold: 10 * time.Second, MinHistory: 5 * time.Second})
			first := l.mustJoin(t, "r1", 1)
			l.head = 50
			l.hear(protocol.Report{Process: first, Copied: 1 << 40})
			l.pass(1)
			l.hear(protocol.Report{Process: first, Durable: 50, Copied: 1 << 40}) // as a relay that fills in its log
			l.pass(1)
			l.mustJoin(t, "r1", 2)
			l.pass(20)
			require.EqualValues(t, 50, l.Rules.Floor)

			progress.Process = l.mustJoin(t, "r1", 3)
			l.hear(progress)
			l.pass(1)
			l.head = 60
			l.pass(8)
			require.EqualValues(t, 50, l.Rules.Floor)
		})
	}
}

func TestAJoinPinsTheFloorUntilTheNewProcessReports(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	slow, old := l.mustJoin(t, "slow", 1), l.mustJoin(t, "r1", 1)
	l.head = 50
	l.hear(protocol.Report{Process: slow, Durable: 10})
	l.hear(protocol.Report{Process: old, Durable: 50})
	late, _ := l.tracker.Progress(&l.Roster, l.Limits, l.head, l.now)
	l.pass(1)

	restored := l.mustJoin(t, "r1", 2)
	require.Equal(t, restored, l.mustJoin(t, "r1", 2))
	l.Advance(late, Log{Head: l.head})
	l.hear(protocol.Report{Process: old, Durable: 50})
	l.hear(protocol.Report{Process: slow, Durable: 50})
	l.pass(1)
	require.EqualValues(t, 10, l.Rules.Floor)
	require.Equal(t, []protocol.Process{old}, l.tracker.NameConflicts(l.now).Superseded)
	require.Empty(t, l.tracker.Duplicates(l.now), "one late report is no second process")
	l.hear(protocol.Report{Process: restored, Durable: 30})
	l.pass(5)
	require.EqualValues(t, 30, l.Rules.Floor)
	require.Empty(t, l.tracker.NameConflicts(l.now).Superseded)
}

func TestASecondLiveProcessIsRefused(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	first := l.mustJoin(t, "r1", 1)
	twin := protocol.Join{Name: "r1", Instance: 2, Place: "elsewhere"}
	for range 10 {
		_, err := l.admit(twin)
		require.ErrorIs(t, err, protocol.ErrTaken, "these reports may be late ones of a dead process")
		l.pass(1)
		l.hear(protocol.Report{Process: first})
	}
	require.Equal(t, []protocol.Rival{{Name: "r1", Instance: 2}}, l.tracker.NameConflicts(l.now).Rivals)
	l.hear(protocol.Report{Process: first, Rivals: []uint64{2}})
	_, err := l.admit(twin)
	require.ErrorIs(t, err, protocol.ErrDuplicate)
	require.Empty(t, l.tracker.Duplicates(l.now), "this join may be a late one of a dead process")
	twin.Refused = true
	_, err = l.admit(twin)
	require.ErrorIs(t, err, protocol.ErrDuplicate)
	require.Equal(t, []string{"r1"}, l.tracker.Duplicates(l.now))

	l.tracker = NewTracker(l.now)
	_, err = l.admit(twin)
	require.ErrorIs(t, err, protocol.ErrTaken, "a new leader cannot tell yet")
	l.hear(protocol.Report{Process: first, Leaving: true})
	_, err = l.join("r1", 2, "elsewhere")
	require.NoError(t, err)
	l.pass(3)
	_, err = l.join("r1", 3, "yet elsewhere")
	require.NoError(t, err, "a silent process loses its name")
}

func TestALateJoinDoesNotTakeTheNameFromItsSuccessor(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	live, err := l.admit(protocol.Join{Name: "r1", Instance: 2, Place: "here", Began: 20})
	require.NoError(t, err)
	late := protocol.Join{Name: "r1", Instance: 1, Place: "here", Began: 10}
	for range 2 {
		_, err = l.admit(late)
		require.ErrorIs(t, err, protocol.ErrTaken)
		l.hear(protocol.Report{Process: live})
		require.Empty(t, l.tracker.NameConflicts(l.now).Superseded)
		l.tracker = NewTracker(l.now)
	}
	l.pass(3)
	_, err = l.admit(late)
	require.NoError(t, err, "an uptime that went back, as in a container's own clock, costs only the wait for silence")
}

func TestAFalseStartNumberDoesNotKeepAMemberFromItsName(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	for i, start := range []uint64{1 << 62, math.MaxInt64, math.MaxUint64} {
		l.hear(protocol.Report{Process: protocol.Process{Name: "r1", Start: start}})
		l.pass(4)
		l.hear(protocol.Report{Process: l.mustJoin(t, "r1", uint64(i+1))})
		require.Empty(t, l.tracker.NameConflicts(l.now).Superseded)
	}
}

func TestANewEpochOutnumbersOldStartsAndAdoptsRunningFollowers(t *testing.T) {
	old, l := newLeader(Limits{}), newLeader(Limits{Hold: time.Hour})
	start, err := old.Join(protocol.Join{Name: "r1", Instance: 1}, uint64(time.Now().UnixMilli()))
	require.NoError(t, err)
	l.BeginEpoch(reflog.NextEpoch(0, time.Unix(0, 0)), 7)
	l.head = 20
	l.hear(protocol.Report{Process: protocol.Process{Name: "r1", Start: start}, Durable: 9})
	l.pass(4)
	require.EqualValues(t, 9, l.Rules.Floor)
	require.Greater(t, l.mustJoin(t, "r1", 2).Start, start)
}

func TestAByteCapOverridesHolds(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour, MinHistory: time.Hour, MaxBytes: 1000})
	l.mustJoin(t, "stuck", 1)
	for range 50 {
		l.head++
		l.pass(1)
	}
	require.EqualValues(t, 39, l.Rules.Floor)
}

// The model keeps every entry's time, and every member's last progress.
func TestTheFloorKeepsItsPromisesAndStillRises(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLeader(Limits{Hold: 600 * time.Second, MinHistory: time.Duration(random.IntN(2000)) * time.Second})
		made := []time.Duration{0}
		type follower struct {
			protocol.Report
			progressed, absentUntil time.Duration
		}
		followers := make([]follower, 5)
		for i := range followers {
			followers[i].Process = l.mustJoin(t, fmt.Sprint("r", i), 1)
		}
		for range 5000 {
			for range random.IntN(3) {
				l.head, made = l.head+1, append(made, l.now)
			}
			for i := range followers {
				if f := &followers[i]; l.now >= f.absentUntil {
					f.Durable, f.progressed = l.head, l.now
					l.hear(f.Report)
					if random.IntN(500) == 0 {
						f.absentUntil = l.now + time.Duration(random.IntN(900))*time.Second
					}
				}
			}
			before := l.Rules
			l.pass(1)
			floor := l.Rules.Floor
			require.True(t, floor == before.Floor || floor > before.Floor && l.Rules.Newer(before))
			require.True(t, floor == 0 || l.now-made[floor] >= l.MinHistory)
			require.LessOrEqual(t, len(l.Samples), maxSamples)
			for _, f := range followers {
				require.True(t, floor <= f.Durable || l.now-f.progressed > l.Hold)
			}
			require.True(t, floor == l.head || l.now-made[floor+1] < max(l.MinHistory, l.Hold)*21/20+5*time.Second,
				"the floor lags")
		}
	}
}

type fakeLog struct{ head reflog.Head }

func (l fakeLog) Head() reflog.Head       { return l.head }
func (l fakeLog) Durable() reflog.Head    { return l.head }
func (l fakeLog) Oldest() reflog.Position { return 3 }

func (l fakeLog) HashAt(position reflog.Position) (reflog.Hash, bool) {
	return reflog.Hash{byte(position)}, position >= 3 && position <= l.head.Position
}

func TestContradiction(t *testing.T) {
	epoch := reflog.Epoch{Number: 1, Start: 2}
	log := fakeLog{reflog.Head{Mark: reflog.Mark{Epoch: epoch, Position: 9, Hash: reflog.Hash{9}}}}
	for shown, want := range map[reflog.Mark]bool{
		{}: false,
		{Epoch: epoch, Position: 5, Hash: reflog.Hash{5}}:       false,
		{Epoch: epoch, Position: 2}:                             false,
		{Position: 50}:                                          false,
		{Epoch: epoch, Position: 5, Hash: reflog.Hash{6}}:       true,
		{Epoch: epoch, Position: 10}:                            true,
		{Epoch: reflog.Epoch{Number: 2, Start: 1}, Position: 1}: true,
	} {
		require.Equal(t, want, Contradiction(log, "r1", shown) != "", "%+v", shown)
	}
}

// BenchmarkProgress is all that a leader does for one round of reports from 1,000 followers.
func BenchmarkProgress(b *testing.B) {
	l := newLeader(Limits{Hold: time.Hour, MinHistory: time.Hour})
	processes := make([]protocol.Process, 1000)
	for i := range processes {
		processes[i] = l.mustJoin(b, fmt.Sprint("replica-", i), 1)
	}
	for b.Loop() {
		l.head++
		for _, process := range processes {
			l.hear(protocol.Report{Process: process, Durable: l.head})
		}
		l.pass(1)
		note, err := cbor.Marshal(l.Clone())
		require.NoError(b, err)
		b.ReportMetric(float64(len(note)), "note-bytes")
	}
}

func TestAStuckReaderUsesNoneOfItsNodesHold(t *testing.T) {
	for _, stuckFor := range []int{25, 40} {
		l := newLeader(Limits{Hold: 30 * time.Second})
		r1 := l.mustJoin(t, "r1", 1)
		for range stuckFor {
			l.head++
			l.hear(protocol.Report{Process: r1, Durable: 1, Status: status.Node{Durable: l.head, Whole: l.head}})
			l.pass(1)
		}
		require.Equal(t, stuckFor < 30, l.Rules.Floor == 1, "the reader has one hold")
		left := l.head
		l.tracker = NewTracker(l.now)
		for range 28 {
			l.head++
			l.pass(1)
		}
		require.Equal(t, left, l.Rules.Floor)
		l.pass(4)
		require.Equal(t, l.head, l.Rules.Floor)
		require.False(t, l.pass(2), "an idle cluster writes nothing")
	}
}
