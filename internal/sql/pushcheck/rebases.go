package pushcheck

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// checkRebase refuses a move that loses the edits of a commit which Dolt's rebase has taken for a merge and left out.
// A reset drops commits on purpose, and passes, since it copies none.
func (p push) checkRebase(ctx context.Context, old, head *commit.Commit) error {
	type edited struct{ before, after *commit.Commit }
	var skipped []edited
	dropped := make(map[authorship]bool)
	for c, err := range commit.LogExcept(ctx, p.source(), []*commit.Commit{old}, []*commit.Commit{head}) {
		if err != nil {
			return err
		}
		dropped[authorshipOf(c)] = true
		if before, err := vcs.BeforeOwnEdits(ctx, p.source(), c); err != nil {
			return err
		} else if before != nil {
			skipped = append(skipped, edited{before, c})
		}
	}
	if len(skipped) == 0 {
		return nil
	} else if rebased, err := p.copiesAny(ctx, old, head, dropped); !rebased {
		return err
	}
	for _, e := range skipped {
		lost, err := p.haveCommonEdit(ctx, step{e.before.Root, e.after.Root}, step{head.Root, old.Root})
		if unlessUnreadable(err) != nil {
			return err
		} else if lost {
			return fmt.Errorf("%w: the rebase has left out the edits of commit %s, which Dolt takes for a merge. In the clone, "+
				"run `dolt diff -r sql %s %[2]s | dolt sql`, commit and push again. To give them up, push to a new branch, "+
				"and move this one there with dolt_reset in SQL", reflog.ErrInvalid, e.after.Addr, e.before.Addr)
		}
	}
	return nil
}

// authorship is what a rebase keeps of a commit.
type authorship struct {
	name   string
	millis int64
}

func authorshipOf(c *commit.Commit) authorship {
	return authorship{c.Author.Name, c.Author.Time.UnixMilli()}
}

// copiesAny reports whether head brings a copy of a dropped commit.
func (p push) copiesAny(ctx context.Context, old, head *commit.Commit, dropped map[authorship]bool) (bool, error) {
	for c, err := range commit.LogExcept(ctx, p.source(), []*commit.Commit{head}, []*commit.Commit{old}) {
		if err != nil || dropped[authorshipOf(c)] {
			return err == nil, err
		}
	}
	return false, nil
}
