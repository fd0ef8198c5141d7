package vcs

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// Alteration describes a transaction that is one ALTER TABLE. A clash need not make it run on the whole table again,
// while it keeps all writers off the branch: see table.Alteration.
type Alteration struct {
	Table string
	// Run runs the statement again, on whatever the transaction's checkout then has.
	Run func(*sql.Context) error
}

// alteration is an Alteration as a draft has it.
type alteration struct {
	merge.Alteration
	counters table.Counters
}

// of returns nil if a is nil.
func (a *Alteration) of(c *Checkout, counters table.Counters) *alteration {
	if a == nil {
		return nil
	}
	run := func(ctx *sql.Context, root *table.Root) error {
		edited := c.Root
		defer func() { c.Root = edited }()
		c.Root = root
		return a.Run(ctx)
	}
	return &alteration{merge.Alteration{Table: a.Table, Run: run}, counters}
}

// mayOutlast reports whether an error is a clash that replayOrAlter may get past.
func (d *draft) mayOutlast(err error) bool {
	_, clash := errors.AsType[*table.ClashError](err)
	return clash && d.alteration != nil
}

// replayOrAlter is replay, which for an ALTER TABLE goes on past a clash where it can.
func (r *Repo) replayOrAlter(ctx *sql.Context, d *draft, head *commit.Commit) error {
	clash := r.replay(ctx, d, head)
	if !d.mayOutlast(clash) {
		return clash
	}
	store := r.storeOf(d)
	defer store.Files.Close()
	store.Counters = d.alteration.counters
	root, err := d.alteration.MoveTo(ctx, store, d.Base, d.Root, head.Root)
	if err != nil {
		return cmp.Or(ctx.Err(), clash)
	}
	d.Base, d.Root = head.Root, root
	return nil
}
