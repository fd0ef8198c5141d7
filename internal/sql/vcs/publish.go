package vcs

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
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

// Make finishes a transaction without edits. The commit's only parent is the head of its branch, and a branch that does
// not exist begins with it. It returns the branch's head, which stays if it has that state already.
func (p Publication) Make(ctx *sql.Context, t *Tx, at Name) (head chunk.Addr, err error) {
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
		// Only those who may write the branch learn from a refusal of its grants and its history.
		if err := c.rights.Require(access.ReadWrite, branch.Ref); err != nil {
			return err
		}
		attempt := publishing{Publication: p, m: c.merging(), source: source}
		if branch.Exists() {
			attempt.head, err = commit.Load(ctx, c.view, branch.Target)
		} else if len(p.Tables) == 0 {
			err = attempt.checkNoOutsiderReads(c.Tx, branch.Ref)
		}
		if err != nil {
			return err
		}
		made, err := attempt.commit(ctx)
		if err != nil {
			return err
		}
		head = made.Addr
		c.set(branch, head, false)
		return nil
	})
	return head, err
}

// publishing is one attempt at a Publication.
type publishing struct {
	Publication
	m      merging
	source Revision
	// head is nil for a new branch.
	head *commit.Commit
}

func (p publishing) commit(ctx *sql.Context) (*commit.Commit, error) {
	root, err := table.Open(ctx, p.m.store, p.source.Commit.Root)
	if err == nil && len(p.Tables) > 0 {
		err = p.keepNamed(ctx, root)
	} else if err == nil && p.head != nil {
		err = p.checkUnnamed(ctx, root)
	}
	if err != nil {
		return nil, err
	}
	addr, err := root.Flush(ctx)
	if err == nil {
		err = root.CheckReachesNoCommit(ctx)
	}
	isPublished := false
	if err == nil && p.head != nil {
		isPublished, err = merge.SameRoots(ctx, p.m.store, p.head.Root, addr)
	}
	if err != nil || isPublished {
		return p.head, err
	}
	return p.write(ctx, root, addr)
}

func (p publishing) write(ctx *sql.Context, root *table.Root, addr chunk.Addr) (*commit.Commit, error) {
	var n notes
	var parents []*commit.Commit
	var err error
	if p.head != nil {
		n, err = p.notesSinceHead(ctx, root, addr)
		parents = append(parents, p.head)
	}
	if err == nil {
		n.stamp, err = p.m.stampFor(ctx, p.source.Commit)
	}
	if err != nil {
		return nil, err
	}
	return p.m.commitWith(ctx, n, addr, p.Meta, parents...)
}

// keepNamed refuses a branch whose history has anything else, since its readers would see that all the same.
// So a name that the source has lost may still be given, if the branch has had it.
func (p publishing) keepNamed(ctx *sql.Context, root *table.Root) error {
	isNamed := func(item table.Item) bool { return slices.ContainsFunc(p.Tables, item.IsCalled) }
	public, err := p.itemsInHistory(ctx, isNamed, "--tables leaves out", "name it")
	if err != nil {
		return err
	}
	present, err := root.Items(ctx)
	if err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(p.Tables), func(name string) bool {
		isCalled := func(item table.Item) bool { return item.IsCalled(name) }
		return !slices.ContainsFunc(present, isCalled) && slices.ContainsFunc(public, isCalled)
	})
	return root.KeepOnly(ctx, p.source.Database, kept)
}

// itemsInHistory lists what the branch's commits have, and fails at the first thing that is not meant to be public.
// It reads them all: a routine commit may have had a view, or a table that this release cannot read.
func (p publishing) itemsInHistory(
	ctx *sql.Context, isMeant func(table.Item) bool, slip, remedy string,
) (public []table.Item, _ error) {
	if p.head == nil {
		return nil, nil
	}
	for c, err := range commit.Log(ctx, p.m.chunks, p.head) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		root, err := table.Open(ctx, p.m.store, c.Root)
		if err != nil {
			return nil, err
		}
		items, err := root.Items(ctx)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			if slices.Contains(public, item) {
				continue
			} else if !isMeant(item) {
				return nil, fmt.Errorf("publication refused: %s %s, but readers of branch '%s' can see it in commit %s; "+
					"publish to a new branch, or %s if they may", slip, item, p.Branch, c.Addr, remedy)
			}
			public = append(public, item)
		}
	}
	return public, nil
}

// checkNoOutsiderReads is for a new branch that would get everything. A grant may be older than the branches that it matches.
func (p publishing) checkNoOutsiderReads(t *Tx, branch reflog.Ref) error {
	policy, err := new(access.Policies).At(t.view)
	// A hash has no ref, so this stands for its whole database.
	source := reflog.Ref{Database: p.source.Database, Name: p.source.Source.Name}
	if err == nil && policy.HasOutsider(branch, source) {
		return fmt.Errorf("publication refused: a grant opens the new branch '%s' to a user who may not read '%s'; "+
			"name all that it is to have with --tables", p.Branch, p.Revision)
	}
	return err
}

// checkUnnamed lets any rollback pass, since the branch's readers could see that state before. Nothing may be added. And to
// drop something from the source hides nothing that the branch has, or that it had before its first publication.
func (p publishing) checkUnnamed(ctx *sql.Context, root *table.Root) error {
	if rollsBack, err := commit.IsAncestor(ctx, p.m.source(), p.source.Commit, p.head); rollsBack || err != nil {
		return err
	}
	before, err := table.Open(ctx, p.m.store, p.head.Root)
	if err != nil {
		return err
	}
	if added, found, err := root.FirstAddedSince(ctx, before); found {
		return fmt.Errorf("publication refused: this would add %s to branch '%s'; name all that it is to have with --tables, "+
			"or publish to a new branch", added, p.Branch)
	} else if err != nil {
		return err
	}
	_, drops, err := before.FirstAddedSince(ctx, root)
	if err != nil {
		return err
	}
	if isLater, err := p.m.hasPublication(ctx, p.head); err != nil || isLater && !drops {
		return err
	}
	present, err := root.Items(ctx)
	if err == nil {
		isPresent := func(item table.Item) bool { return slices.Contains(present, item) }
		_, err = p.itemsInHistory(ctx, isPresent, "the source lacks", "name it and all the rest with --tables")
	}
	return err
}
