package mirror_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// awaitLog demands the entries that follow the first copy, each as text such as "create topic" or "delete topic, gap".
func (g *group) awaitLog(want ...string) {
	g.t.Helper()
	require.EventuallyWithT(g.t, func(c *assert.CollectT) {
		view, err := g.Read(g.t.Context(), repo.Need{})
		require.NoError(c, err)
		defer view.Release()
		var entries []string
		for event, err := range view.Events(1) {
			require.NoError(c, err)
			var words []string
			for _, change := range event.Changes {
				if name, shown := refname.Short(change.Ref.Name); shown {
					words = append(words, change.Kind.String()+" "+name)
				} else if change.MarksGap() {
					words = append(words, "gap")
				}
			}
			entries = append(entries, strings.Join(words, ", "))
		}
		assert.Equal(c, want, entries)
	}, 30*time.Second, 5*time.Millisecond)
}

func followFakeDolt(t *testing.T) (*fakeDolt, *voter) {
	d, v := newFakeDolt(t), newGroup(t).start(t.TempDir(), nil)
	result, err := v.copy(d.URL(), true)
	require.NoError(t, err)
	require.True(t, result.Exact)
	v.await(mirror.Following, "")
	return d, v
}

// flicker creates and deletes a branch, which leaves the root as it was.
func (d *fakeDolt) flicker() {
	d.Set(targets{topic: d.Main})
	d.Set(targets{topic: {}})
}

func (v *voter) during(d *fakeDolt, outage func()) {
	d.Cut.Store(true)
	v.await(mirror.Failing, "")
	outage()
	d.Cut.Store(false)
}

func TestQuickDeletesAndCreatesAllArrive(t *testing.T) {
	d, v := followFakeDolt(t)
	var want []string
	for range 20 {
		d.flicker()
		want = append(want, "create topic", "delete topic")
	}
	v.awaitLog(want...)
	require.True(t, v.Statuses()[0].Exact)
	require.Zero(t, v.Statuses()[0].Gap)
}

func TestTheLogEqualsTheJournalThroughFaults(t *testing.T) {
	d, first := followFakeDolt(t)
	g, random := first.group, rand.New(rand.NewPCG(1, 2))
	voters := []*voter{first, g.start(t.TempDir(), nil)}
	var submits atomic.Int64
	g.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		if submits.Add(1)%37 == 0 {
			return repo.ErrUnavailable
		}
		return nil
	}})
	var want []string
	live := make(map[string]bool)
	for i := range 300 {
		name := fmt.Sprint("b", random.IntN(4))
		kind, target := "force", d.NewCommit(fmt.Sprint(i))
		if !live[name] {
			kind = "create"
		} else if random.IntN(2) == 0 {
			kind, target = "delete", chunk.Addr{}
		}
		d.Set(targets{"workingSets/heads/" + name: target})
		d.Set(targets{refname.Branch(name): target})
		live[name], want = kind != "delete", append(want, kind+" "+name)
		switch i % 60 {
		case 10:
			g.leader.Store(voters[i/60%2])
		case 20:
			d.Starts.Add(1)
		case 30, 40:
			d.Cut.Store(!d.Cut.Load())
		case 50:
			g.awaitLog(want...)
		}
	}
	g.awaitLog(want...)
}

func TestACollectionLeavesAGapNoLongerThanItMust(t *testing.T) {
	d, v := followFakeDolt(t)
	v.during(d, func() {
		d.flicker()
		d.Set(targets{"refs/heads/kept": d.Main})
		d.Collect()
		d.flicker()
	})
	want := []string{"create kept, gap", "create topic", "delete topic"}
	v.awaitLog(want...)

	d.Collect()
	want = append(want, "gap")
	v.awaitLog(want...)
	require.Eventually(t, func() bool { return !v.Statuses()[0].Exact }, time.Minute, time.Millisecond)
	d.flicker()
	v.awaitLog(append(want, "gap", "create topic", "delete topic")...)

	next := v.start(t.TempDir(), nil)
	next.await(mirror.Following, "")
	require.True(t, next.Statuses()[0].Exact)
	require.EqualValues(t, 5, next.Statuses()[0].Gap.After)
}

func TestWhatACollectionTookIsAGapAndNoRestore(t *testing.T) {
	for want, undo := range map[string]func(d *fakeDolt){
		"delete topic": func(d *fakeDolt) { d.Set(targets{topic: {}}) },
		"force topic":  func(d *fakeDolt) { d.Set(targets{topic: {}}); d.Set(targets{topic: d.Main}) },
	} {
		for _, writesAfter := range []bool{false, true} {
			d, v := followFakeDolt(t)
			d.Set(targets{topic: d.NewCommit("work")})
			v.awaitLog("create topic")
			log := []string{"create topic", want + ", gap"}
			v.betweenRequests(d, func() {
				undo(d)
				d.Collect()
				if writesAfter {
					d.Set(targets{"refs/heads/later": d.Main})
					log = append(log, "create later")
				}
			})
			v.awaitLog(log...)
		}
	}
}

func TestARestoreAfterAnEarlierCollectionPauses(t *testing.T) {
	d, v := followFakeDolt(t)
	v.during(d, func() {
		d.Collect()
		d.flicker()
	})
	backup := d.Backup()
	d.Set(targets{mainRef: d.NewCommit("lost")})
	v.awaitLog("gap", "create topic", "delete topic", "move main")
	d.Edit(func(k *disk) { *k = backup })
	v.await(mirror.Paused, "restored from an older backup")
}

func TestARestoredJournalPausesAndIsNeverReplayed(t *testing.T) {
	d, v := followFakeDolt(t)
	d.flicker()
	backup := d.Backup()
	d.Set(targets{mainRef: d.NewCommit("lost")})
	v.awaitLog("create topic", "delete topic", "move main")
	d.Edit(func(k *disk) { *k = backup })
	v.await(mirror.Paused, "restored from an older backup")
	v.insist(d.URL(), true)
	d.flicker()
	v.awaitLog("create topic", "delete topic", "move main", "force main, gap", "create topic", "delete topic")
}

func TestADamagedJournalFallsBackToStates(t *testing.T) {
	d, v := followFakeDolt(t)
	v.during(d, func() {
		d.Edit(func(k *disk) { k.Journal = append(k.Journal, "no record"...) })
		d.Set(targets{topic: d.Main})
	})
	v.awaitLog("create topic, gap")
	v.await(mirror.Following, "")
	require.False(t, v.Statuses()[0].Exact)
}

func TestARootThatTheLogRefusesIsPassedWithAGap(t *testing.T) {
	const refused = "refs/heads/refused"
	d, v := followFakeDolt(t)
	v.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if p.Updates[0].Name == refused {
			return reflog.ErrInvalid
		}
		return nil
	}})
	v.during(d, func() {
		d.Set(targets{refused: d.Main})
		d.Set(targets{refused: {}, topic: d.Main})
	})
	v.awaitLog("create topic, gap")
}

func TestANameThatTheLogRefusesHoldsUpNothingElse(t *testing.T) {
	for _, name := range []string{"no good", "HEAD", strings.Repeat("d4", 16), strings.Repeat("x", 1025)} {
		d, v := followFakeDolt(t)
		d.Set(targets{refname.Branch(name): d.Main})
		d.flicker()
		v.awaitLog("gap", "create topic", "delete topic")
		v.await(mirror.Failing, "is not a valid name")
		d.Set(targets{refname.Branch(name): {}, topic: d.Main})
		v.awaitLog("gap", "create topic", "delete topic", "create topic, gap")
		v.await(mirror.Following, "")
	}
}

func TestTheCursorIsVoidAfterWritesOfTheClustersOwn(t *testing.T) {
	d, v := followFakeDolt(t)
	require.NoError(t, v.Stop(t.Context(), atlas))
	remotetest.Point(t, v, atlas, topic, d.Main)
	v.insist(d.URL(), true)
	v.awaitLog("create topic", "delete topic, gap")
}

func TestEachChangeOfASourceWithoutAJournalIsMarked(t *testing.T) {
	s, g := newSource(t, "origin", 0), newGroup(t)
	v := g.start(t.TempDir(), map[string]string{atlas: s.URL(atlas)})
	v.await(mirror.Following, "")
	s.commit(topic, "new")
	g.awaitLog("create topic, gap")
	require.False(t, v.Statuses()[0].Exact)
}

func TestAWithheldChangeIsAGap(t *testing.T) {
	d, v := followFakeDolt(t)
	d.Set(targets{topic: d.Main})
	d.Set(targets{mainRef: {}})
	d.Set(targets{mainRef: d.Main})
	v.awaitLog("create topic", "gap", "gap")

	d.Set(targets{mainRef: {}})
	v.awaitLog("create topic", "gap", "gap", "gap") // until then the status may be that of the first delete
	v.await(mirror.Failing, "stays here as the default")
	remotetest.Set(t, v, atlas, func(stage chunk.ReadWriter) targets {
		update, err := property.DefaultBranch.Change(t.Context(), stage, property.Value{}, topic)
		require.NoError(t, err)
		return targets{update.Name: update.Target}
	})
	v.awaitLog("create topic", "gap", "gap", "gap", "", "delete main, gap")
}

func TestARestartBetweenListingAndReadingIsNoGap(t *testing.T) {
	d, v := followFakeDolt(t)
	v.during(d, func() {
		d.flicker()
		d.RestartAfterList.Store(true)
	})
	v.awaitLog("create topic", "delete topic")
}
