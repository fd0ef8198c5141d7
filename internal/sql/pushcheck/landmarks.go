package pushcheck

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// WithLandmarks is Check that also refuses a new commit, under a branch or a tag, which falsely calls itself routine, or
// in which a search could miss a row. Dolt should make none such.
func WithLandmarks(ctx context.Context, chunks chunk.Getter, had func(chunk.Addr) (bool, error), updates []reflog.Update) error {
	return push{store: storeOf(chunks), had: had}.checkWithLandmarks(ctx, updates)
}

// CheckMoves is WithLandmarks for what a follower sends.
func CheckMoves(ctx context.Context, chunks chunk.Getter, had func(chunk.Addr) (bool, error), updates []reflog.Update) error {
	return push{store: storeOf(chunks), had: had, anyZone: true}.checkWithLandmarks(ctx, updates)
}

func (p push) checkWithLandmarks(ctx context.Context, updates []reflog.Update) error {
	checked := map[chunk.Addr]bool{}
	for _, target := range (&reflog.Proposal{Updates: updates}).Targets() {
		if err := p.checkLandmarks(ctx, target, checked); err != nil {
			return err
		}
	}
	return p.check(ctx, updates)
}

func (p push) checkLandmarks(ctx context.Context, target chunk.Addr, checked map[chunk.Addr]bool) error {
	if had, err := p.had(target); had || err != nil {
		return err
	}
	head, err := commit.Peel(ctx, p.store.Chunks, target)
	if err != nil {
		return err
	}
	return p.walk(ctx, head, func(c *commit.Commit, isNew bool) (bool, error) {
		if !isNew || checked[c.Addr] {
			return false, nil
		}
		checked[c.Addr] = true
		hides, err := vcs.HidesTraces(ctx, p.store, c)
		if hides && err == nil {
			err = fmt.Errorf("%w: commit %s would hide a change of tables or columns from later merges, or a date from the log",
				reflog.ErrInvalid, c.Addr)
		}
		if err == nil {
			err = p.checkTrees(ctx, c)
		}
		return true, err
	})
}
