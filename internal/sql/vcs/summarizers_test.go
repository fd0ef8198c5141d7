package vcs

import (
	"context"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// summarizedAfter gives the refs that are summarized for a transaction which does some work, and then stays open.
// Its database has so many branches, which are named by numbers, besides main.
func summarizedAfter(t *testing.T, branches int, work func(*sql.Context, *Tx)) (names []string) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := New(repotest.New(serial.Format{}), 1<<20, 1<<20, t.TempDir()), sql.NewContext(t.Context())
		tx := r.Begin(&admin{})
		require.NoError(t, tx.CreateDatabase(ctx, "db", uint16(sql.Collation_Default), commit.Meta{Message: "first"}))
		tx.Close()
		for i := range branches {
			tx = r.Begin(&admin{})
			require.NoError(t, tx.CreateBranch(ctx, mainBranch, strconv.Itoa(i), "main", false))
			tx.Close()
		}
		tx = r.Begin(&admin{})
		work(ctx, tx)
		r.KeepUp(tx)
		time.Sleep(longTransaction)
		synctest.Wait()
		for ref := range r.summarizers.active {
			names = append(names, ref.Name)
		}
		tx.Close()
		assert.Empty(t, r.summarizers.active)
	})
	return names
}

// A lookup makes no checkout, and yet fixes the position from which a later write is checked.
func TestABranchThatWasOnlyLookedUpIsSummarized(t *testing.T) {
	var found bool
	names := summarizedAfter(t, 0, func(ctx *sql.Context, tx *Tx) { _, found, _ = tx.Unedited(ctx, mainBranch) })
	require.True(t, found)
	assert.Equal(t, []string{refname.Branch("main")}, names)
}

func TestFewOfManyBranchesAreSummarizedButTheEditedOneIs(t *testing.T) {
	const branches = 50
	names := summarizedAfter(t, branches, func(ctx *sql.Context, tx *Tx) {
		for i := range branches {
			_, err := tx.Open(ctx, Name{Database: "db", Revision: strconv.Itoa(i)})
			assert.NoError(t, err)
		}
		if edited, err := tx.Open(ctx, mainBranch); assert.NoError(t, err) {
			assert.NoError(t, edited.Root.SetCollation(ctx, sql.Collation_utf8mb4_bin))
		}
	})
	assert.Less(t, len(names), 10)
	assert.Contains(t, names, refname.Branch("main"))
}

type awaitCounter struct {
	repo.Progress
	count atomic.Int32
}

func (c *awaitCounter) Await(ctx context.Context, position reflog.Position) error {
	c.count.Add(1)
	return c.Progress.Await(ctx, position)
}

func TestASummarizerSleepsUntilItsOwnBranchMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idle, windows = 20, 11
		r := &gateRig{T: t, Repo: New(repotest.New(serial.Format{}), 1<<20, 1<<20, t.TempDir())}
		counter := &awaitCounter{Progress: r.progress}
		r.progress = counter
		r.must(func(ctx *sql.Context, tx *Tx) error {
			return tx.CreateDatabase(ctx, "db", uint16(sql.Collation_Default), commit.Meta{Message: "first"})
		})
		for i := range idle {
			r.fork(strconv.Itoa(i))
			tx := r.Begin(&admin{})
			defer tx.Close()
			_, err := tx.Open(t.Context(), Name{Database: "db", Revision: strconv.Itoa(i)})
			require.NoError(t, err)
			r.KeepUp(tx)
		}
		time.Sleep(longTransaction)
		synctest.Wait() // one that joined late would summarize more
		commitTo := func(branch string, times int) {
			for range times {
				r.commitEmpty(branch)
			}
			synctest.Wait()
		}
		commitTo("main", (windows-1)<<windowBits)
		assert.Len(t, r.rivals.summaries[0].newer, idle, "each branch has moved only in the first window")

		commitTo("0", 1)
		commitTo("main", 1<<windowBits)
		assert.EqualValues(t, windows+1, counter.count.Load())
		ref, looks := reflog.Ref{Database: "db", Name: refname.Branch("0")}, 0
		for doubted := range r.rivals.summaries.inDoubt(ref, stretch{2 * idle, windows << windowBits}, func(summary) bool {
			looks++
			return true
		}) {
			assert.Fail(t, "a stretch has no summary", "%v", doubted)
		}
		assert.Equal(t, 4, looks, "one long window, and three short ones")
	})
}

// With -cpu 1 the time includes that of the summarizers.
func BenchmarkCommitBesideIdleTransactions(b *testing.B) {
	for _, idle := range []int{0, 1500} {
		b.Run(strconv.Itoa(idle), func(b *testing.B) {
			r, ctx := New(repotest.New(serial.Format{}), 1<<20, 1<<20, b.TempDir()), sql.NewContext(b.Context())
			must := func(work func(*Tx) error) {
				tx := r.Begin(&admin{})
				defer tx.Close()
				require.NoError(b, work(tx))
			}
			must(func(tx *Tx) error {
				return tx.CreateDatabase(ctx, "db", uint16(sql.Collation_Default), commit.Meta{Message: "first"})
			})
			for i := range idle {
				must(func(tx *Tx) error { return tx.CreateBranch(ctx, mainBranch, strconv.Itoa(i), "main", false) })
				tx := r.Begin(&admin{})
				defer tx.Close()
				_, err := tx.Open(ctx, Name{Database: "db", Revision: strconv.Itoa(i)})
				require.NoError(b, err)
				r.KeepUp(tx)
			}
			time.Sleep(4 * longTransaction)
			for b.Loop() {
				must(func(tx *Tx) error {
					branch, err := tx.Open(ctx, mainBranch)
					if err == nil {
						_, err = tx.Commit(ctx, CommitOptions{Meta: commit.Meta{Message: "next"}, Branch: branch, AllowEmpty: true})
					}
					return err
				})
				runtime.Gosched()
			}
		})
	}
}

func TestSummariesGoOnAfterAPromotion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := repotest.New(serial.Format{})
		r := &gateRig{T: t, Repo: New(node, 1<<20, 1<<20, t.TempDir())}
		r.must(func(ctx *sql.Context, tx *Tx) error {
			return tx.CreateDatabase(ctx, "db", uint16(sql.Collation_Default), commit.Meta{Message: "first"})
		})
		tx := r.Begin(&admin{})
		defer tx.Close()
		main, err := tx.Open(t.Context(), mainBranch)
		require.NoError(t, err)
		r.KeepUp(tx)
		time.Sleep(longTransaction)
		synctest.Wait()
		require.NoError(t, node.Promote())
		for range 3 << windowBits {
			r.must(func(ctx *sql.Context, tx *Tx) error {
				branch, err := tx.Open(ctx, mainBranch)
				if err == nil {
					_, err = tx.Commit(ctx, CommitOptions{Branch: branch, AllowEmpty: true})
				}
				return err
			})
		}
		synctest.Wait()
		view, err := node.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		defer view.Release()
		assert.True(t, r.rivals.summaries.follow(main.Source.Ref, view.Head().Epoch.Start))
	})
}
