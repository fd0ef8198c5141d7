package vcs

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// publicationMessage does not name the source, which the branch's readers may have no right to know.
const publicationMessage = "Publication"

// Publication is a commit that has the tables of a revision, and none of its history.
type Publication struct {
	// Meta gets the usual message if it has none.
	commit.Meta
	Revision, Branch string
	// Tables, unless it is empty, names the only tables and views to publish.
	Tables []string
}

// Publish makes the commit, whose only parent is the head of its branch. A branch that does not exist begins with it.
// It returns the branch's head, which stays if it has that state already.
func (t *Tx) Publish(ctx *sql.Context, at Name, p Publication) (head chunk.Addr, err error) {
	p.Message = cmp.Or(p.Message, publicationMessage)
	err = t.apply(ctx, at.Database, func(c *change) error {
		branch, err := c.newBranch(p.Branch, true)
		if err != nil {
			return err
		}
		source, err := c.resolve(ctx, at.Relative(p.Revision))
		if err != nil {
			return err
		}
		made, err := p.commitOn(ctx, c.merging(), branch.Target, source)
		if err != nil {
			return err
		}
		head = made.Addr
		c.set(branch, head, false)
		return nil
	})
	return head, err
}

// commitOn takes the zero address for a new branch.
func (p Publication) commitOn(ctx *sql.Context, m merging, head chunk.Addr, source Revision) (*commit.Commit, error) {
	root, err := p.rootFrom(ctx, m.store, source)
	if err != nil {
		return nil, err
	} else if head.IsZero() {
		return m.commit(ctx, root, p.Meta)
	}
	parent, err := commit.Load(ctx, m.chunks, head)
	if err != nil || parent.Root == root {
		return parent, err
	}
	replaced, err := m.replacedBetween(ctx, parent, source.Commit, root)
	if err != nil {
		return nil, err
	}
	p.Message = withAddedAgain(p.Message, replaced)
	return m.commit(ctx, root, p.Meta, parent)
}

func (p Publication) rootFrom(ctx *sql.Context, store table.Store, source Revision) (chunk.Addr, error) {
	root, err := table.Open(ctx, store, source.Commit.Root)
	if err == nil && len(p.Tables) > 0 {
		err = root.KeepOnly(ctx, source.Database, p.Tables)
	}
	if err != nil {
		return chunk.Addr{}, err
	}
	addr, err := root.Flush(ctx)
	if err != nil {
		return chunk.Addr{}, err
	}
	return addr, root.CheckReachesNoCommit(ctx)
}

// replacedBetween lists the columns and tables of root that only look like those of head, since one of the two commits
// has dropped them and added them again. A later merge must know. Without a common ancestor it cannot be told.
func (m merging) replacedBetween(ctx *sql.Context, head, source *commit.Commit, root chunk.Addr) ([]table.ColumnName, error) {
	base, err := commit.MergeBase(ctx, m.source(), head, source)
	if errors.Is(err, commit.ErrUnrelated) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	branches, err := m.branches(ctx, base, head, source)
	if err != nil {
		return nil, err
	}
	brought, err := branches.AddedAgain(ctx, m.historyStore(), root)
	if err != nil {
		return nil, err
	}
	branches.ByUs, branches.ByThem = branches.ByThem, branches.ByUs
	undone, err := branches.AddedAgain(ctx, m.historyStore(), root)
	return append(brought, undone...), err
}
