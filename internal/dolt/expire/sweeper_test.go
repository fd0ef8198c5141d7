package expire

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const idle = 10 * time.Minute

// voter is a node whose group has had a leader since it began.
type voter struct {
	*testing.T
	node  *repotest.Node
	file  string
	began time.Time
	stop  func()

	mu      sync.Mutex
	written map[reflog.Position]time.Time
}

func simulate(t *testing.T, test func(v *voter)) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "IDLE")
	synctest.Test(t, func(t *testing.T) {
		v := &voter{T: t, node: repotest.New(serial.Format{}), file: file, began: time.Now()}
		v.written = map[reflog.Position]time.Time{}
		v.write("atlas", "refs/heads/main")
		v.start()
		defer func() {
			v.stop()
			assert.Zero(t, v.node.Open(), "views or stages leaked")
		}()
		test(v)
	})
}

func (v *voter) start() {
	ctx, cancel := context.WithCancel(v.Context())
	var running sync.WaitGroup
	running.Go(func() {
		NewSweeper(Options{
			Node: v.node, Ages: v.ages, File: v.file, Logger: slog.New(slog.NewTextHandler(v.Output(), nil)),
			Mirrors: func() map[string]string { return map[string]string{"copy": "source"} },
		}).Run(ctx)
	})
	v.stop = func() { cancel(); running.Wait() }
}

func (v *voter) ages() repo.Ages {
	v.mu.Lock()
	defer v.mu.Unlock()
	ages := repo.Ages{Uptime: time.Since(v.began)}
	for _, position := range slices.Sorted(maps.Keys(v.written)) {
		if position > v.node.Floor() {
			ages.Known = append(ages.Known, repo.Age{Position: position, AtLeast: time.Since(v.written[position])})
		}
	}
	return ages
}

func (v *voter) position() reflog.Position {
	_, position := remotetest.Refs(v, v.node, "atlas")
	return position
}

func (v *voter) newCommit(stage chunk.ReadWriter) chunk.Addr {
	made, err := commit.Initial(v.Context(), stage, 0, commit.Meta{Message: fmt.Sprint(v.position())})
	require.NoError(v, err)
	return made.Addr
}

// write gives refs a new commit.
func (v *voter) write(database string, refs ...string) {
	remotetest.Set(v, v.node, database, func(stage chunk.ReadWriter) map[string]chunk.Addr {
		target, targets := v.newCommit(stage), map[string]chunk.Addr{}
		for _, ref := range refs {
			targets[ref] = target
		}
		return targets
	})
	v.mu.Lock()
	defer v.mu.Unlock()
	v.written[v.position()] = time.Now()
}

func (v *voter) move(branches ...string) {
	var refs []string
	for _, branch := range branches {
		refs = append(refs, refname.Branch(branch))
	}
	v.write("atlas", refs...)
}

func (v *voter) propose(build func(repo.View, repo.Stage) (*reflog.Proposal, error)) {
	view, err := v.node.Read(v.Context(), repo.Need{})
	require.NoError(v, err)
	defer view.Release()
	stage, err := v.node.NewStage()
	require.NoError(v, err)
	defer stage.Close()
	p, err := build(view, stage)
	require.NoError(v, err)
	_, err = v.node.Submit(v.Context(), p, stage)
	require.NoError(v, err)
}

func (v *voter) rule(action access.Action, pattern access.Pattern, idle time.Duration) {
	v.propose(func(view repo.View, stage repo.Stage) (*reflog.Proposal, error) {
		policy, err := new(access.Policies).At(view)
		require.NoError(v, err)
		return policy.Propose(access.Edit{Action: action, Pattern: pattern, Idle: idle}, v.newCommit(stage))
	})
}

func (v *voter) makeDefault(name string) {
	v.propose(func(view repo.View, stage repo.Stage) (*reflog.Proposal, error) {
		ref, p := reflog.Ref{Database: "atlas", Name: refname.Branch(name)}, &reflog.Proposal{Database: "atlas"}
		state, err := view.Ref(ref)
		require.NoError(v, err)
		branch := reflog.LiveRef{Ref: ref, State: state}
		return p, defaultbranch.Set(v.Context(), view, stage, p, branch, access.Holding("root", access.Admin))
	})
}

// after checks which branches and tags atlas has after some time.
func (v *voter) after(wait time.Duration, names ...string) {
	v.Helper()
	time.Sleep(wait)
	synctest.Wait()
	refs, _ := remotetest.Refs(v, v.node, "atlas")
	var found []string
	for ref := range refs {
		name, _ := refname.Short(ref)
		found = append(found, name)
	}
	require.ElementsMatch(v, names, found)
}

func TestABranchGoesWithinAMinuteOfItsTimeAndNeverBefore(t *testing.T) {
	simulate(t, func(v *voter) {
		random, moved := rand.New(rand.NewPCG(1, 2)), map[string]time.Time{}
		var expired int
		for step := range 1500 {
			switch choice := random.IntN(100); {
			case step == 50:
				v.rule(access.Expire, "atlas/bots/*", idle)
			case choice < 25:
				name := fmt.Sprint("bots/", random.IntN(12))
				v.move(name)
				moved[name] = time.Now()
			case choice == 25 && step > 50:
				v.move("main")
				time.Sleep(2 * shortestRest) // the log is kept for longer than the sweeper rests
				v.node.Prune()
			}
			time.Sleep(time.Duration(1+random.IntN(20)) * time.Second)
			synctest.Wait()
			if step < 50 {
				continue
			}
			refs, _ := remotetest.Refs(v, v.node, "atlas")
			for name, at := range moved {
				if _, exists := refs[refname.Branch(name)]; exists {
					require.Less(v, time.Since(at), idle+time.Minute, name)
				} else {
					require.GreaterOrEqual(v, time.Since(at), idle, name)
					delete(moved, name)
					expired++
				}
			}
		}
		require.Greater(v, expired, 50)
	})
}

func TestWhatNeverExpires(t *testing.T) {
	simulate(t, func(v *voter) {
		v.move("kept", "gone")
		v.write("atlas", "refs/tags/v1")
		v.write("copy", "refs/heads/main", "refs/heads/old")
		v.rule(access.Protect, "atlas/KEPT", 0)
		v.rule(access.Expire, access.Everything, idle)
		v.after(idle+time.Minute, "main", "kept", "v1")
		mirrored, _ := remotetest.Refs(v, v.node, "copy")
		require.Len(v, mirrored, 2)

		v.rule(access.Unprotect, "atlas/KEPT", 0)
		v.after(time.Minute, "main", "v1")
	})
}

func TestTheCheckIsMadeAtTheCommit(t *testing.T) {
	simulate(t, func(v *voter) {
		meanwhile := func(change func()) {
			v.node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
				v.node.SetFaults(repotest.Faults{})
				change()
				return nil
			}})
		}
		v.move("bots/written", "bots/gone")
		v.rule(access.Expire, "atlas/bots/*", idle)
		meanwhile(func() { v.move("bots/written") })
		v.after(idle+time.Minute, "main", "bots/written")
		meanwhile(func() { v.makeDefault("bots/written") })
		v.after(2*idle, "main", "bots/written")
	})
}

func TestRulesCanBeChangedAndTakenAway(t *testing.T) {
	simulate(t, func(v *voter) {
		v.move("bots/a", "bots/short/b", "bots/c")
		v.rule(access.Expire, "atlas/bots/*", idle)
		v.rule(access.Expire, "ATLAS/bots/*", 3*idle)
		v.rule(access.Expire, "atlas/*/short/*", idle)
		v.after(2*idle, "main", "bots/a", "bots/c")
		v.move("bots/c")
		v.after(idle+time.Minute, "main", "bots/c")
		v.rule(access.Unexpire, "atlas/bots/*", 0)
		v.rule(access.Unexpire, "atlas/*/short/*", 0)
		v.after(5*idle, "main", "bots/c")
		require.NoFileExists(v, v.file)
	})
}

func TestABranchThatUndoBringsBackStartsAgain(t *testing.T) {
	simulate(t, func(v *voter) {
		v.move("bots/a")
		v.rule(access.Expire, "atlas/bots/*", idle)
		request := undo.Request{Pattern: "atlas", Position: v.position(), Apply: true}
		v.after(idle+time.Minute, "main")
		_, err := undo.Run(v.Context(), v.node, reflog.Author{}, request)
		require.NoError(v, err)
		v.after(idle-time.Second, "main", "bots/a")
		v.after(time.Minute, "main")
	})
}

func TestTheTimesOutliveARestartAndTheLog(t *testing.T) {
	simulate(t, func(v *voter) {
		v.move("bots/old", "bots/written")
		v.rule(access.Expire, "atlas/bots/*", idle)
		time.Sleep(idle / 4)
		v.stop()
		v.node.Prune()
		v.move("bots/written")
		time.Sleep(idle / 2)
		v.start()
		v.after(idle/4-time.Second, "main", "bots/old", "bots/written")
		v.after(time.Minute, "main", "bots/written")
		v.after(idle/4-time.Minute, "main", "bots/written")
		v.after(time.Minute, "main")
	})
}

func TestWhatAVoterHasMissedOnlyMakesADeleteLater(t *testing.T) {
	for name, miss := range map[string]func(v *voter, seen reflog.Position){
		"pruned":   func(v *voter, _ reflog.Position) { v.node.Prune() },
		"resynced": func(v *voter, seen reflog.Position) { v.node.Resync(0, seen) },
		"promoted": func(v *voter, _ reflog.Position) {
			require.NoError(v, v.node.Promote())
			v.began, v.written = v.began.Add(-time.Hour), map[reflog.Position]time.Time{}
		},
		"damaged": func(v *voter, _ reflog.Position) {
			data, err := os.ReadFile(v.file)
			require.NoError(v, err)
			data[len(data)/2]++
			require.NoError(v, os.WriteFile(v.file, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(v *voter) {
				v.move("bots/written", "bots/old")
				v.rule(access.Expire, "atlas/bots/*", idle)
				time.Sleep(idle / 2)
				v.stop()
				seen := v.position()
				v.move("bots/written")
				miss(v, seen)
				v.start()
				v.after(idle/2-time.Second, "main", "bots/written", "bots/old")
				time.Sleep(idle / 2)
				refs, _ := remotetest.Refs(v, v.node, "atlas")
				require.Contains(v, refs, "refs/heads/bots/written")
				v.after(time.Minute, "main")
			})
		})
	}
}

func TestManyBranchesGoInSmallEntries(t *testing.T) {
	simulate(t, func(v *voter) {
		var branches []string
		for i := range 10 * maxBatch {
			branches = append(branches, fmt.Sprint("bots/", i))
		}
		v.move(branches...)
		v.rule(access.Expire, "atlas/bots/*", idle)
		before := v.position()
		v.after(idle+2*shortestRest+time.Second, "main")
		require.Equal(v, before+10, v.position())
	})
}
