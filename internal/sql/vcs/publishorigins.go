package vcs

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A publication stands for all that its source did since the last one, so like a squash it must give merges the origins
// of its columns. But it may share no ancestor with its source, and must not name it. So its message has a stamp: a hash
// of the source's nearest landmark, which leads nowhere, and which the next publication finds among those of its source.

const stampPrefix = "Source stamp: "

func stampOf(landmark *commit.Commit) string {
	return stampPrefix + serial.Format{}.Hash(append([]byte(stampPrefix), landmark.Addr[:]...)).String()
}

// stampIn gives "" for a commit that has none.
func stampIn(c *commit.Commit) (stamp string) {
	for line := range strings.Lines(c.Message) {
		if strings.HasPrefix(line, stampPrefix) {
			stamp = strings.TrimSpace(line)
		}
	}
	return stamp
}

// write makes a landmark, so that the stamp is found behind later edits of the branch. If the origins are not known, it is
// left unmarked, and merges distrust it as they do a commit of Dolt's.
func (p publishing) write(ctx *sql.Context, root chunk.Addr) (*commit.Commit, error) {
	landmark, err := p.source.Commit.NearestLandmark(ctx, p.m.source())
	if err != nil {
		return nil, err
	}
	meta, stamp := p.Meta, stampOf(landmark)
	meta.Mark = serial.Own
	var parents []*commit.Commit
	var origins []merge.Origin
	if p.head != nil {
		base, err := p.originOfHead(ctx)
		if err != nil {
			return nil, err
		}
		tellsAll := false
		if base != nil {
			if origins, tellsAll, err = p.originsSince(ctx, base, root); err != nil {
				return nil, err
			}
		}
		if parents = append(parents, p.head); !tellsAll {
			meta.Mark = serial.Unmarked
		}
		if base == p.head { // a rollback has the source of the publication that it returns to
			stamp = stampIn(landmark)
		}
	}
	if meta.Message = withOrigins(withoutOtherOrigins(meta.Message, origins), origins); stamp != "" {
		meta.Message += "\n\n" + stamp
	}
	return commit.Write(ctx, p.m.chunks, p.m.store.Cache.Nodes(), root, meta, parents...)
}

// originOfHead gives a commit that is related to the source, and whose tags mean what those of the head do, or nil.
func (p publishing) originOfHead(ctx context.Context) (*commit.Commit, error) {
	if _, err := commit.MergeBase(ctx, p.m.source(), p.head, p.source.Commit); !errors.Is(err, commit.ErrUnrelated) {
		return p.head, err
	}
	last, err := p.head.NearestLandmark(ctx, p.m.source())
	if err != nil {
		return nil, err
	}
	stamp := stampIn(last)
	if stamp == "" {
		return nil, nil
	}
	for landmark, err := range commit.Landmarks(ctx, p.m.source(), []*commit.Commit{p.source.Commit}, nil) {
		if err != nil || stampOf(landmark) == stamp {
			return landmark, err
		}
	}
	return nil, nil
}

// originsSince names only tables and columns of the head and of root. It leaves out the first defaults and the passing
// names of new columns, which the branch has never shown.
func (p publishing) originsSince(
	ctx *sql.Context, base *commit.Commit, root chunk.Addr,
) (_ []merge.Origin, tellsAll bool, _ error) {
	branches, err := p.m.branches(ctx, base, base, p.source.Commit)
	if err != nil {
		return nil, false, err
	}
	branches.Ours = p.head.Root
	origins, err := branches.Origins(ctx, p.m.historyStore(), root)
	isPrivate := func(o merge.Origin) bool { return o.Kind == merge.Began || o.IsPassingName() }
	return slices.DeleteFunc(origins, isPrivate), !branches.ByThem.MayHideDrops, err
}
