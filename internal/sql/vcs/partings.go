package vcs

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// parting is where the ways to a base and to a side begin. That is their common ancestor. Or else it is a publication under
// one of them and the landmark of its source under the other, whose tags mean the same.
type parting struct {
	base, side *commit.Commit
	// underBase and underSide are nil if nothing relates the two.
	underBase, underSide *commit.Commit
	// mayRetell says that a later publication on one way may stand for commits of the other.
	mayRetell bool
}

func (p parting) isKnown() bool { return p.underBase != nil }

// segment is the commits that head reaches, and since does not. That may be nil.
type segment struct {
	head, since *commit.Commit
	// past is shared by its reverts. It is nil until they are wanted.
	past *merge.Past
}

func (s segment) excluded() []*commit.Commit {
	if s.since == nil {
		return nil
	}
	return []*commit.Commit{s.since}
}

// segments have all the commits between the two. The base of a revert or a cherry-pick need not be an ancestor.
func (p parting) segments() []segment {
	if p.underBase == p.underSide {
		return []segment{{head: p.side, since: p.base}, {head: p.base, since: p.side}}
	}
	return []segment{{head: p.side, since: p.underSide}, {head: p.base, since: p.underBase}}
}

func (m merging) partingOf(ctx context.Context, base, side *commit.Commit) (parting, error) {
	common, err := commit.MergeBase(ctx, m.source(), base, side)
	if err != nil && !errors.Is(err, commit.ErrUnrelated) {
		return parting{}, err
	}
	p := parting{base: base, side: side, underBase: common, underSide: common}
	if common != nil && (common.Addr == base.Addr || common.Addr == side.Addr) {
		return p, nil
	}
	toBase, err := m.findSource(ctx, base, side, common)
	if err != nil {
		return p, err
	}
	toSide, err := m.findSource(ctx, side, base, common)
	if err != nil {
		return p, err
	}
	switch {
	case toBase.source != nil && (toSide.source == nil || toBase.found <= toSide.found):
		p.underBase, p.underSide = toBase.publications[toBase.found], toBase.source
	case toSide.source != nil:
		p.underBase, p.underSide = toSide.source, toSide.publications[toSide.found]
	case common == nil:
		return p, nil
	}
	p.mayRetell = toBase.mayRetell(p.underBase) || toSide.mayRetell(p.underSide)
	return p, nil
}

// sourcing is what is known of the publications that only one of two commits reaches.
type sourcing struct {
	// publications has the latest first.
	publications []*commit.Commit
	// source is the landmark under the other commit from which the publication at found was made, or nil. No later one has any.
	source *commit.Commit
	found  int
}

// mayRetell takes the commit with which the way begins.
func (s sourcing) mayRetell(start *commit.Commit) bool {
	return len(s.publications) > 0 && s.publications[0].Addr != start.Addr
}

// findSource gives no source if head has merged their common ancestor since that publication. common may be nil.
func (m merging) findSource(ctx context.Context, head, other, common *commit.Commit) (s sourcing, _ error) {
	latestWith := map[string]int{}
	for c, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{head}, []*commit.Commit{other}) {
		if err != nil {
			return s, err
		} else if soundsLikePublication(c) {
			s.publications = append(s.publications, c)
		}
	}
	for i, c := range slices.Backward(s.publications) {
		latestWith[stampIn(c)] = i
	}
	if delete(latestWith, ""); len(latestWith) == 0 {
		return s, nil
	}
	for landmark, err := range commit.Landmarks(ctx, m.source(), []*commit.Commit{other}, nil) {
		if err != nil {
			return s, err
		}
		for _, stamp := range []string{stampOf(landmark), oldStampOf(landmark), stampIn(landmark)} {
			if i, isSource := latestWith[stamp]; isSource && (s.source == nil || i < s.found) {
				s.source, s.found = landmark, i
			}
		}
		if s.source != nil && s.found == 0 {
			break
		}
	}
	if s.source == nil || common == nil {
		return s, nil
	}
	isLater, err := commit.IsAncestor(ctx, m.source(), common, s.publications[s.found])
	if !isLater {
		s.source = nil
	}
	return s, err
}
