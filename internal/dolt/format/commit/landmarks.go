package commit

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A commit is a landmark unless its writer has found it routine: of no concern to a later merge. A routine commit names
// one landmark, which is or reaches all the landmarks among its ancestors. So a walk can leap over any number of routine
// commits. Those of Dolt and of earlier releases name none, and so are all landmarks.

// WriteRoutine is Write for a routine commit. It is a landmark all the same if it joins lines of history that each have
// a landmark which the other lacks.
func WriteRoutine(
	ctx context.Context, out chunk.ReadWriter, cache *tree.Cache, root chunk.Addr, meta Meta, parents ...*Commit,
) (*Commit, error) {
	landmark, err := landmarkOver(ctx, tree.Source{Chunks: out, Cache: cache}, parents)
	if err != nil {
		return nil, err
	}
	return write(ctx, out, cache, serial.Commit{Root: root, Landmark: landmark}, meta, parents)
}

// landmarkOver returns the landmark that is or reaches all those under some commits, or zero.
func landmarkOver(ctx context.Context, source tree.Source, commits []*Commit) (serial.Landmark, error) {
	var nearest []serial.Landmark
	for _, c := range commits {
		nearest = append(nearest, cmp.Or(c.Landmark, serial.Landmark{Height: c.Height, Addr: c.Addr}))
	}
	if nearest = slices.Compact(nearest); len(nearest) <= 1 {
		return cmp.Or(nearest...), nil
	}
	var landmarks []*Commit
	for _, c := range commits {
		landmark, err := c.NearestLandmark(ctx, source)
		if err != nil {
			return serial.Landmark{}, err
		}
		landmarks = append(landmarks, landmark)
	}
	top := slices.MaxFunc(landmarks, byHeight)
	for _, landmark := range landmarks {
		if covered, err := IsAncestor(ctx, source, landmark, top); !covered {
			return serial.Landmark{}, err
		}
	}
	return serial.Landmark{Height: top.Height, Addr: top.Addr}, nil
}

// NearestLandmark may be c itself. A commit may come from anywhere, so what it names counts only if that is an ancestor.
func (c *Commit) NearestLandmark(ctx context.Context, source tree.Source) (*Commit, error) {
	if c.Landmark == (serial.Landmark{}) {
		return c, nil
	}
	named := &Commit{Addr: c.Landmark.Addr, Commit: serial.Commit{Height: c.Landmark.Height}}
	if reached, err := IsAncestor(ctx, source, named, c); !reached {
		return c, err
	}
	return Load(ctx, source.Chunks, named.Addr)
}

// CoversLandmarks reports whether a routine commit names an ancestor that is or reaches the landmarks of its parents,
// and states no Latest but the true one.
func (c *Commit) CoversLandmarks(ctx context.Context, source tree.Source, parents []*Commit) (bool, error) {
	if !c.Latest.IsZero() && !c.Latest.Equal(latestOver(c.Committer.Time, parents)) {
		return false, nil
	}
	if len(parents) == 1 && parents[0].Landmark == c.Landmark {
		return true, nil
	}
	right, err := landmarkOver(ctx, source, parents)
	return right == c.Landmark && err == nil, err
}

// IsForeign reports whether a commit may be Dolt's.
func (c *Commit) IsForeign() bool {
	return c.Landmark == (serial.Landmark{}) && c.Mark == serial.Unmarked
}

// Landmarks is LogExcept without the routine commits, which cost nothing.
func Landmarks(ctx context.Context, source tree.Source, heads, excluded []*Commit) iter.Seq2[*Commit, error] {
	leap := func(c *Commit) (*Commit, error) { return c.NearestLandmark(ctx, source) }
	return walk(ctx, source, heads, excluded, leap, &parentLoader{source: source})
}

func byHeight(a, b *Commit) int { return cmp.Compare(a.Height, b.Height) }
