package pushcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// checkRebase refuses a move that loses the edits of a commit which Dolt's rebase has taken for a merge and left out.
// A reset drops commits on purpose, and passes, since it copies none. But nor does a rebase whose commits all come out empty,
// so a move is in doubt also if head has every edit of the other commits.
func (p push) checkRebase(ctx context.Context, old, head *commit.Commit) error {
	type edited struct{ before, after *commit.Commit }
	var skipped []edited
	var plain []*commit.Commit
	dropped := make(map[authorship]bool)
	for c, err := range commit.LogExcept(ctx, p.source(), []*commit.Commit{old}, []*commit.Commit{head}) {
		if err != nil {
			return err
		}
		if dropped[authorshipOf(c)] = true; len(c.Parents) == 1 {
			plain = append(plain, c)
		}
		if before, err := vcs.BeforeOwnEdits(ctx, p.source(), c); err != nil {
			return err
		} else if before != nil {
			skipped = append(skipped, edited{before, c})
		}
	}
	if len(skipped) == 0 {
		return nil
	} else if rebased, err := p.mayBeRebase(ctx, old, head, dropped, plain); !rebased {
		return err
	}
	kept := make(map[authorship]bool) // `dolt filter-branch` copies such commits too
	for c, err := range commit.LogExcept(ctx, p.source(), []*commit.Commit{head}, []*commit.Commit{old}) {
		if err != nil {
			return err
		} else if len(c.Parents) > 1 {
			kept[authorshipOf(c)] = true
		}
	}
	for _, e := range slices.DeleteFunc(skipped, func(e edited) bool { return kept[authorshipOf(e.after)] }) {
		lost, err := p.haveCommonEdit(ctx, []step{{e.before.Root, e.after.Root}}, step{head.Root, old.Root})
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

// mayBeRebase reports whether head brings a copy of a dropped commit, or needs none of those with one parent.
func (p push) mayBeRebase(ctx context.Context, old, head *commit.Commit, dropped map[authorship]bool, plain []*commit.Commit) (bool, error) {
	for c, err := range commit.LogExcept(ctx, p.source(), []*commit.Commit{head}, []*commit.Commit{old}) {
		if err != nil || dropped[authorshipOf(c)] {
			return err == nil, err
		}
	}
	if goesBack, err := commit.IsAncestor(ctx, p.source(), head, old); goesBack || err != nil {
		return false, err
	}
	steps := make([]step, len(plain))
	for i, c := range plain {
		parent, err := commit.Load(ctx, p.store.Chunks, c.Parents[0])
		if err != nil {
			return false, err
		}
		steps[i] = step{parent.Root, c.Root}
	}
	lacksSome, err := p.haveCommonEdit(ctx, steps, step{head.Root, old.Root})
	return !lacksSome && err == nil, unlessUnreadable(err)
}
