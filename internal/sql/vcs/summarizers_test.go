package vcs

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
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
