package vcs

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A commit can adopt only an unbroken run at the head. If another session's commit is in the way, it would have to own
// too much or too little, and a revert of it would be wrong either way.
var errInterleaved = errors.New("no commit was made: another session wrote to the branch after this session's first " +
	"write. All those writes are committed, without a message. Pass '-a' to own them all, or next time put the " +
	"writes and dolt_commit in one transaction")

// maxOwnRuns is how many branches a session may write to before it forgets its writes to the first.
const maxOwnRuns = 64

// OwnWrites remembers the unnamed commits that one session has made. The zero value has none.
type OwnWrites struct {
	// runs has one for each branch, and the latest last.
	runs []ownRun
}

// ownRun is the latest unbroken run of a session's unnamed commits on a branch.
type ownRun struct {
	ref         reflog.Ref
	first, last chunk.Addr
	// earlier is the first commit of the session's run before this one, or zero.
	earlier chunk.Addr
}

// on returns a branch's run, or the zero run.
func (o *OwnWrites) on(ref reflog.Ref) ownRun {
	if i := slices.IndexFunc(o.runs, func(r ownRun) bool { return r.ref == ref }); i >= 0 {
		return o.runs[i]
	}
	return ownRun{}
}

func (o *OwnWrites) forget(ref reflog.Ref) {
	o.runs = slices.DeleteFunc(o.runs, func(r ownRun) bool { return r.ref == ref })
}

// note records a commit that the session has made.
func (o *OwnWrites) note(d *draft, landed landing) {
	run := o.on(d.Ref)
	o.forget(d.Ref)
	if d.Meta.Message != DefaultMessage {
		return
	}
	if run.last.IsZero() || run.last != landed.Before {
		run = ownRun{ref: d.Ref, first: landed.Head, earlier: run.first}
	}
	run.last = landed.Head
	if len(o.runs) == maxOwnRuns {
		o.runs = slices.Delete(o.runs, 0, 1)
	}
	o.runs = append(o.runs, run)
}

// ownAdoption finds the session's writes among the unnamed commits at a checkout's head, or nil if there are none.
func (t *Tx) ownAdoption(ctx context.Context, c *Checkout) (*adoption, error) {
	run := t.owner.OwnWrites().on(c.Source.Ref)
	if run.last.IsZero() {
		return nil, nil
	}
	all, err := t.adoptionOf(ctx, c)
	if err != nil {
		return nil, err
	}
	var own *adoption
	if run.last == c.Commit.Addr {
		own = &adoption{Start: all.Start, Head: run.last, onlyOwn: true}
	}
	for at, err := range commit.FirstParents(ctx, t.History(), c.Commit) {
		switch {
		case err != nil:
			return nil, err
		case at.Addr == all.Start:
			return own, nil
		case at.Addr == run.earlier, own == nil && (at.Addr == run.first || at.Addr == run.last):
			t.owner.OwnWrites().forget(run.ref) // so that one refusal does not cause the next
			return nil, errInterleaved
		case at.Addr == run.first:
			own.Start = at.Parents[0]
		}
	}
	return own, nil
}
