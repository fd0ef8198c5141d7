package vcs

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

type admin struct{ own OwnWrites }

func (*admin) Need() repo.Need                 { return repo.Need{} }
func (*admin) Doubt() (none Doubt)             { return none }
func (*admin) Rights() (*access.Rights, error) { return &access.Rights{Role: access.Admin}, nil }
func (*admin) MayWrite() error                 { return nil }
func (*admin) Tenure() uint64                  { return 0 }
func (*admin) Visit() repo.Visit               { return nil }
func (*admin) Program() (none repo.Program)    { return none }
func (*admin) Wrote(reflog.Position)           {}
func (*admin) HoldLocks(context.Context) error { return nil }
func (a *admin) OwnWrites() *OwnWrites         { return &a.own }

// gateRig has three branches that have each gone their own way. A merge of side into topic is on its way to the log.
type gateRig struct {
	*testing.T
	*Repo
	// fate ends that merge, and refuses it unless it is nil.
	fate      chan error
	proposals atomic.Int32
}

var mainBranch = Name{Database: "db", Revision: "main"}

func withMergeUnderWay(t *testing.T, test func(*gateRig)) {
	synctest.Test(t, func(t *testing.T) {
		node := repotest.New(serial.Format{})
		r := &gateRig{T: t, Repo: New(node, 1<<20, 1<<20, t.TempDir()), fate: make(chan error)}
		r.must(func(ctx *sql.Context, tx *Tx) error {
			return tx.CreateDatabase(ctx, "db", uint16(sql.Collation_Default), commit.Meta{Message: "first"})
		})
		for _, name := range []string{"topic", "side", "other"} {
			r.fork(name)
		}
		node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
			if r.proposals.Add(1) == 1 {
				return <-r.fate
			}
			return nil
		}})
		r.merge(t.Context(), "side", "topic")
		test(r)
		synctest.Wait()
		require.Empty(t, r.merges.active)
	})
}

func (r *gateRig) must(work func(*sql.Context, *Tx) error) {
	tx := r.Begin(&admin{})
	defer tx.Close()
	require.NoError(r, work(sql.NewContext(r.Context()), tx))
}

func (r *gateRig) fork(name string) {
	r.must(func(ctx *sql.Context, tx *Tx) error { return tx.CreateBranch(ctx, mainBranch, name, "main", false) })
	r.commitEmpty(name)
}

func (r *gateRig) commitEmpty(name string) {
	r.must(func(ctx *sql.Context, tx *Tx) error {
		branch, err := tx.Open(ctx, Name{Database: "db", Revision: name})
		if err == nil {
			_, err = tx.Commit(ctx, CommitOptions{Meta: commit.Meta{Message: name}, Branch: branch, AllowEmpty: true})
		}
		return err
	})
}

type mergeEnd struct {
	Outcome
	err error
}

// merge returns once the merge has ended, or waits.
func (r *gateRig) merge(ctx context.Context, from, into string) <-chan mergeEnd {
	ended := make(chan mergeEnd, 1)
	go func() {
		tx := r.Begin(&admin{})
		defer tx.Close()
		outcome, err := tx.Merge(sql.NewContext(ctx), Name{Database: "db", Revision: into}, from, MergeOptions{})
		ended <- mergeEnd{outcome, err}
	}()
	synctest.Wait()
	return ended
}

func TestMergesOfOnePairDoNotRace(t *testing.T) {
	for fate, proposals := range map[error]int32{nil: 1, repo.ErrUnavailable: 2} {
		withMergeUnderWay(t, func(r *gateRig) {
			second, third := r.merge(r.Context(), "side", "topic"), r.merge(r.Context(), "side", "topic")
			require.EqualValues(r, 1, r.queues.active[reflog.Ref{Database: "db", Name: "refs/heads/topic"}].members.Load())
			r.fate <- fate
			earlier, later := <-second, <-third
			require.NoError(r, earlier.err)
			require.Equal(r, fate != nil, earlier.Moved)
			require.Equal(r, mergeEnd{Outcome: Outcome{Head: earlier.Head}}, later)
			require.Equal(r, proposals, r.proposals.Load())
		})
	}
}

func TestAMergeOfAnotherPairDoesNotWait(t *testing.T) {
	withMergeUnderWay(t, func(r *gateRig) {
		require.True(r, (<-r.merge(r.Context(), "side", "other")).Moved)
		r.fate <- nil
	})
}

func TestAMergeThatGivesUpWaitingLetsNoOtherPass(t *testing.T) {
	withMergeUnderWay(t, func(r *gateRig) {
		ctx, giveUp := context.WithCancel(r.Context())
		second, third := r.merge(ctx, "side", "topic"), r.merge(r.Context(), "side", "topic")
		giveUp()
		require.ErrorIs(r, (<-second).err, context.Canceled)
		synctest.Wait()
		require.Empty(r, third)
		r.fate <- nil
		require.NoError(r, (<-third).err)
	})
}

func TestAMergeThatHasWaitedLeavesABranchThatWasMadeAgainAlone(t *testing.T) {
	withMergeUnderWay(t, func(r *gateRig) {
		second := r.merge(r.Context(), "side", "topic")
		r.must(func(ctx *sql.Context, tx *Tx) error {
			return tx.DeleteBranches(ctx, mainBranch, []string{"topic"}, true)
		})
		r.must(func(ctx *sql.Context, tx *Tx) error { return tx.CreateBranch(ctx, mainBranch, "topic", "main", false) })
		r.fate <- nil
		var conflict *reflog.ConflictError
		require.ErrorAs(r, (<-second).err, &conflict)
	})
}

func TestOneMergeServesAllThatWereWaiting(t *testing.T) {
	withMergeUnderWay(t, func(r *gateRig) {
		r.commitEmpty("side")
		second, third := r.merge(r.Context(), "side", "topic"), r.merge(r.Context(), "side", "topic")
		var moved atomic.Bool
		r.node.(*repotest.Node).SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
			if !moved.Swap(true) {
				r.commitEmpty("side")
			}
			return nil
		}})
		r.fate <- nil
		earlier := <-second
		require.True(r, earlier.Moved)
		require.Equal(r, mergeEnd{Outcome: Outcome{Head: earlier.Head}}, <-third)
	})
}
