package reflog

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxReachReads bounds the commits that are read for one guard.
const maxReachReads = 512

// HasReach reports whether a guard names a commit.
func (p *Proposal) HasReach() bool {
	return slices.ContainsFunc(p.Guards, func(guard Guard) bool { return !guard.Reaches.IsZero() })
}

// CheckReach is the part of the guards that Next cannot check, since it takes commits. It fails with a *ConflictError
// unless each guard's commit is found near its ref's target.
func (p *Proposal) CheckReach(ctx context.Context, refs Refs, format chunk.Format, chunks chunk.Getter) error {
	for _, guard := range p.Guards {
		if guard.Reaches.IsZero() {
			continue
		}
		ref := Ref{p.Database, guard.Name}
		found, err := refs.Ref(ref)
		if err != nil {
			return err
		}
		if near, err := isNear(ctx, format, chunks, guard.Reaches, found.Target); err != nil {
			return err
		} else if !near {
			return &ConflictError{Ref: ref, Expected: State{Incarnation: guard.Incarnation, Target: guard.Reaches}, Found: found}
		}
	}
	return nil
}

// isNear looks for a commit among a head and its ancestors, the nearest first.
func isNear(ctx context.Context, format chunk.Format, chunks chunk.Getter, sought, head chunk.Addr) (bool, error) {
	met := []chunk.Addr{head}
	for read := 0; !slices.Contains(met[read:], sought); read++ {
		if read == len(met) || read == maxReachReads {
			return false, nil
		}
		data, err := chunks.Get(ctx, met[read])
		if err != nil {
			return false, err
		}
		for _, parent := range format.Parents(data) {
			if !slices.Contains(met, parent) {
				met = append(met, parent)
			}
		}
	}
	return true, nil
}
