package vcs

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	headBytes = 2 << 20
	// commitBytes is what a commit weighs without its texts and parents.
	commitBytes = 400
)

// newHeads returns a cache for the commits that branches were last found at.
func newHeads() *addrcache.Cache[*commit.Commit] {
	return addrcache.New(headBytes, commitBytes, func(c *commit.Commit) int {
		texts := len(c.Message) + len(c.Signature) + len(c.Author.Name) + len(c.Author.Email) + len(c.Committer.Name) +
			len(c.Committer.Email)
		return commitBytes + texts + chunk.AddrSize*len(c.Parents)
	})
}

func (r *Repo) head(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (*commit.Commit, error) {
	return r.heads.Load(addr, func() (*commit.Commit, error) { return commit.Load(ctx, chunks, addr) })
}
