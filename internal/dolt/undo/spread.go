package undo

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// ancestryCacheBytes holds the lists of ancestors, which the heads of a database mostly share.
const ancestryCacheBytes = 16 << 20

// spread finds the refs to which others have brought the user's commits: by a merge or a copy, or by a branch or a tag.
type spread struct {
	origins origins
	// advances are the commits to which the user has moved a ref without force.
	advances map[chunk.Addr]bool
	// others has each live ref as the last other user left it.
	others map[string]othersChange
}

type othersChange struct {
	user   string
	target chunk.Addr
	// giver is who pointed the ref at one of the advances, unless it was rewritten since. That finds the user's
	// fast-forwards too, which make no commit.
	giver string
}

func (s *spread) note(c reflog.Change, user string, byOther bool) {
	if s.others == nil {
		s.advances, s.others = map[chunk.Addr]bool{}, map[string]othersChange{}
	}
	switch name := c.Ref.Name; {
	case c.Ref.IsProperty():
	case byOther && c.Kind == reflog.Delete:
		delete(s.others, name)
	case byOther:
		change := othersChange{user: user, target: c.New}
		if s.advances[c.New] {
			change.giver = user
		} else if c.Kind == reflog.Move {
			change.giver = s.others[name].giver
		}
		s.others[name] = change
	case c.Kind == reflog.Move:
		s.advances[c.New] = true
	}
}

// givers has, for each ref that others left with a commit of the user, one who did.
func (s *spread) givers(ctx context.Context, view repo.View, database string) (map[string]string, error) {
	source := tree.Source{Chunks: view, Cache: tree.NewCache(ancestryCacheBytes)}
	firsts, err := tracing{&s.origins, view, source, database}.firstCommits(ctx)
	if err != nil {
		return nil, err
	}
	givers := map[string]string{}
	for name, change := range s.others {
		if change.giver != "" {
			givers[name] = change.giver
		} else if head, err := commitIfPresent(ctx, view, change.target); err != nil {
			return nil, err
		} else if head == nil {
			continue
		} else if descends, err := descendsFromAny(ctx, source, head, firsts); err != nil {
			return nil, err
		} else if descends {
			givers[name] = change.user
		}
	}
	return givers, nil
}

// commitIfPresent returns nil for a target that the voter lacks, and its archive too. No live ref reaches such a one.
func commitIfPresent(ctx context.Context, view repo.View, target chunk.Addr) (*commit.Commit, error) {
	_, hasArchive := view.(extendedView)
	present, err := view.Has(target)
	if err != nil || !present && !hasArchive {
		return nil, err
	}
	c, err := commit.Peel(ctx, view, target)
	if present || err == nil {
		return c, err
	} else if chunk.IsMissing(err) {
		return nil, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrArchive, err)
}

func descendsFromAny(ctx context.Context, source tree.Source, c *commit.Commit, ancestors []*commit.Commit) (bool, error) {
	for _, ancestor := range ancestors {
		if descends, err := commit.IsAncestor(ctx, source, ancestor, c); descends || err != nil {
			return descends, err
		}
	}
	return false, ctx.Err()
}
