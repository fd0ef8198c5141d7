package promotion

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Omitted is the result of a Fetch that did without commits which a survivor may have. The plan goes on, and counts them.
type Omitted struct{ Reason error }

func (o Omitted) Error() string { return o.Reason.Error() }

// omissions has the reason for each commit whose last fetch was Omitted.
type omissions map[chunk.Addr]error

func (o omissions) note(commits []chunk.Addr, reason error) {
	for _, commit := range commits {
		o[commit] = reason
	}
}

// noting returns a fetch that notes what it omits, in place of failing.
func (o omissions) noting(fetch Fetch) Fetch {
	if fetch == nil {
		return nil
	}
	return func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error {
		err := fetch(ctx, roots, atHand)
		if omitted, isOmitted := errors.AsType[Omitted](err); isOmitted {
			o.note(roots, omitted.Reason)
			return nil
		}
		for _, root := range roots {
			delete(o, root)
		}
		return err
	}
}

// within returns a fetch that notes as omitted all that it is asked for after a time.
func (o omissions) within(patience time.Duration, fetch Fetch) Fetch {
	began := time.Now()
	return func(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) error {
		if time.Since(began) < patience {
			return fetch(ctx, roots, atHand)
		}
		o.note(roots, errOutOfTime)
		return nil
	}
}

// count returns how many of the commits the store still lacks, and the reason for one of those.
func (o omissions) count(opts Options) (commits int, reason string, _ error) {
	s := &salvage{store: opts.Store, format: opts.Format}
	for commit, cause := range o {
		if s.lacks(commit) {
			commits, reason = commits+1, max(reason, cause.Error()) // the same in any order
		}
	}
	return commits, reason, s.failure
}
