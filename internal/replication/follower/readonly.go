package follower

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// This file has the parts of repo.Node that are for writes, which only the primary group takes.

var _ repo.Node = (*Follower)(nil)

// NewStage fails with a *repo.ReadOnlyError.
func (f *Follower) NewStage() (repo.Stage, error) { return nil, f.readOnly() }

// Submit fails with a *repo.ReadOnlyError.
func (f *Follower) Submit(context.Context, *reflog.Proposal, repo.Stage) (reflog.Position, error) {
	return 0, f.readOnly()
}

func (f *Follower) readOnly() error {
	route, _ := f.Route()
	return &repo.ReadOnlyError{Primary: route.Writers}
}

// Coordinates always fails, and names the node to use instead.
func (f *Follower) Coordinates() (uint64, error) {
	return 0, errors.New("connect to the first primary by name")
}

// Counters returns nil.
func (f *Follower) Counters() repo.Counters { return nil }

// Sequencer returns nil.
func (f *Follower) Sequencer() repo.Sequencer { return nil }
