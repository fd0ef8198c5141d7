package mirror

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxDeletions keeps an entry with the list small enough for every feed.
const maxDeletions = 64

// deletions has the refs that a mirror has deleted since its default branch last moved forwards. It outlasts the log.
// Only such a delete can have led the source back to an earlier root, and so be undone by a backup that has that root.
type deletions struct {
	// Head is that of the default branch at the last delete.
	Head chunk.Addr `json:"head"`
	// Last has each ref's last target, by a digest of its name.
	Last map[string]chunk.Addr `json:"last,omitempty"`
	// Unlisted says that any name may be among them.
	Unlisted bool `json:"unlisted,omitempty"`
}

func nameDigest(ref string) string {
	sum := sha256.Sum256([]byte(ref))
	return hex.EncodeToString(sum[:8])
}

// readDeletions returns those that count at the default branch's present head.
func readDeletions(ctx context.Context, view repo.View, database string) (deletions, error) {
	d, err := readJSON[deletions](ctx, view, database, property.Deleted)
	if err != nil {
		return d, err
	}
	branch, err := defaultbranch.Find(ctx, view, database)
	if err != nil || branch.Target == d.Head {
		return d, err
	}
	now := deletions{Head: branch.Target}
	if !d.Head.IsZero() {
		var forwards bool
		forwards, err = leadsTo(ctx, view, d.Head, branch.Target)
		now.Unlisted = !forwards // it may be back at a head whose list is gone
	}
	return now, err
}

// leadsTo reports whether the node has both commits, and the first is the second or one of its ancestors.
func leadsTo(ctx context.Context, view repo.View, ancestor, head chunk.Addr) (bool, error) {
	var commits [2]*commit.Commit
	for i, addr := range []chunk.Addr{ancestor, head} {
		if has, err := view.Has(addr); !has || err != nil {
			return false, err
		}
		var err error
		if commits[i], err = commit.Load(ctx, view, addr); err != nil {
			return false, err
		}
	}
	return commit.IsAncestor(ctx, tree.Source{Chunks: view}, commits[0], commits[1])
}

// noteDeletions adds a write's deletes to the list, in the same entry.
func noteDeletions(ctx context.Context, view repo.View, database string, write ingest.Write) error {
	deletes := slices.DeleteFunc(slices.Clone(write.Moves), func(m ingest.Move) bool { return !m.To.IsZero() })
	if len(deletes) == 0 {
		return nil
	}
	d, err := readDeletions(ctx, view, database)
	if err != nil {
		return err
	}
	if d.Last == nil {
		d.Last = make(map[string]chunk.Addr)
	}
	for _, move := range deletes {
		d.Last[nameDigest(move.Ref)] = move.From
	}
	if d.Unlisted || len(d.Last) > maxDeletions {
		d.Last, d.Unlisted = nil, true
	}
	recorded, err := property.Deleted.Read(ctx, view, database)
	if text := asJSON(d); text != recorded.Text {
		write.Properties[property.Deleted] = text
	}
	return err
}
