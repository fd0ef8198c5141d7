package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Name is a revision as a user spells it. The letter case of Database does not matter.
type Name struct {
	Database string
	// Revision is a branch, a tag or a hash, perhaps followed by ~N and ^N. Empty means the default branch.
	Revision string
}

// Relative reads spec as seen from n, which HEAD stands for.
func (n Name) Relative(spec string) Name {
	base, steps := splitSteps(spec)
	if strings.EqualFold(base, "HEAD") {
		spec = n.Revision + steps
	} else if base == "" {
		spec = "?" + steps // no ref has this name, and an empty one would mean the default branch
	}
	return Name{Database: n.Database, Revision: spec}
}

func splitSteps(spec string) (base, steps string) {
	if i := strings.IndexAny(spec, "~^"); i >= 0 {
		return spec[:i], spec[i:]
	}
	return spec, ""
}

// Revision is a resolved Name.
type Revision struct {
	// Database is spelled as in the log.
	Database string
	// Branch is empty unless the name was just a branch.
	Branch string
	// Source is the ref that the name started from. It does not exist for a hash.
	Source reflog.LiveRef
	Commit *commit.Commit
}

// Resolve finds a commit, or fails with ErrNotFound. It reads only the refs that the name could mean.
func (t *Tx) Resolve(ctx context.Context, name Name) (Revision, error) {
	if err := t.start(ctx); err != nil {
		return Revision{}, err
	}
	if view, outdated := t.view.(repo.Outdated); outdated {
		return t.resolveOutdated(ctx, view, name)
	}
	base, steps := splitSteps(name.Revision)
	revision, err := t.resolveBase(ctx, name.Database, base)
	if errors.Is(err, chunk.ErrDamagedStore) {
		revision = Revision{Database: name.Database}
		revision.Commit, err = t.salvage(ctx, base, err)
	}
	if steps != "" {
		revision.Branch = ""
	}
	for err == nil && steps != "" {
		revision.Commit, steps, err = t.step(ctx, revision.Commit, steps)
	}
	return revision, err
}

// resolveBase takes a name without steps.
func (t *Tx) resolveBase(ctx context.Context, database, base string) (Revision, error) {
	source, err := t.findRef(ctx, database, base)
	if err != nil {
		return Revision{}, err
	}
	if t.place != nil && source.Ref != t.clashed.Ref {
		t.place.stray()
	}
	revision := Revision{Database: source.Database, Source: source}
	if !source.Exists() {
		if revision.Database, err = t.Database(ctx, database); err != nil {
			return Revision{}, err
		}
		if revision.Database != database {
			return t.resolveBase(ctx, revision.Database, base)
		}
		revision.Commit, err = t.commitAt(ctx, revision.Database, base)
	} else if branch, isBranch := strings.CutPrefix(source.Name, refname.BranchPrefix); isBranch {
		revision.Branch = branch
		revision.Commit, err = t.repo.head(ctx, t.view, source.Target)
	} else {
		revision.Commit, err = commit.Peel(ctx, t.view, source.Target)
	}
	return revision, err
}

// Unedited finds the head of a branch without opening it. It reports false for all that needs Open: any other name, and
// a transaction that has edits or protects its reads.
func (t *Tx) Unedited(ctx context.Context, name Name) (head table.Commit, found bool, err error) {
	if err := t.start(ctx); err != nil || t.Edited() != nil || t.protectsReads() || t.place != nil {
		return head, false, err
	}
	base, steps := splitSteps(name.Revision)
	source, err := t.findRef(ctx, name.Database, base)
	found = err == nil && steps == "" && source.Exists() && strings.HasPrefix(source.Name, refname.BranchPrefix)
	if found {
		t.lastUnedited = source.Ref
	}
	return table.Commit{Cache: t.repo.tables, Chunks: t.view, Addr: source.Target}, found, nil
}

// findRef prefers a branch to a tag. The result does not exist if there is neither.
func (t *Tx) findRef(ctx context.Context, database, name string) (reflog.LiveRef, error) {
	if err := t.checkSource(database); err != nil {
		if _, notHash := chunk.ParseAddr(name); notHash != nil {
			return reflog.LiveRef{}, err
		}
		return reflog.LiveRef{}, nil // a commit is the same whatever the source has done since
	}
	switch {
	case name == "":
		return t.defaultBranch(ctx, database)
	case strings.HasPrefix(name, refname.BranchPrefix), strings.HasPrefix(name, refname.TagPrefix):
		return t.ref(database, name)
	}
	if live, err := t.ref(database, refname.Branch(name)); err != nil || live.Exists() {
		return live, err
	}
	return t.ref(database, refname.Tag(name))
}

// ErrDefaultLost means that a promotion deleted a database's default branch. It comes with ErrNotFound.
var ErrDefaultLost = errors.New("has lost its default branch")

// defaultBranch looks at all refs, since a bare name must mean the same branch to every user.
func (t *Tx) defaultBranch(ctx context.Context, database string) (reflog.LiveRef, error) {
	branch, err := defaultbranch.Find(ctx, t.view, database)
	switch {
	case err == nil && !branch.Exists() && branch.Name != "" && t.rights.Reads(branch.Ref):
		return branch, fmt.Errorf("%s %w (%s was %w); USE `%[1]s/BRANCH`, and CALL relaychain_default_branch(BRANCH)",
			database, ErrDefaultLost, branch.Name, ErrNotFound)
	case err != nil || !branch.Exists() || t.rights.Reads(branch.Ref):
		return branch, err
	case t.rights.Within(database) < access.ReadOnly:
		return reflog.LiveRef{}, nil
	}
	return reflog.LiveRef{}, fmt.Errorf(
		"%w: user '%s' may not read the default branch of %s; name another, as `%[3]s/BRANCH`",
		access.ErrDenied, t.rights.Name, database)
}

// ref finds no ref that the user may not read.
func (t *Tx) ref(database, name string) (reflog.LiveRef, error) {
	ref := reflog.Ref{Database: database, Name: name}
	state, err := t.rights.Filter(t.view).Ref(ref)
	return reflog.LiveRef{Ref: ref, State: state}, err
}

// Database returns the log's spelling of a database's name, or fails with ErrNotFound.
func (t *Tx) Database(ctx context.Context, name string) (string, error) {
	if err := t.start(ctx); err != nil {
		return "", err
	}
	// Nearly every database has this branch, and one ref is much cheaper to read than the list.
	if first, err := t.ref(name, refname.BranchPrefix+defaultbranch.Initial); err != nil || first.Exists() {
		return name, err
	}
	names, err := t.rights.Filter(t.view).Databases()
	if err != nil {
		return "", err
	}
	if slices.Contains(names, name) {
		return name, nil
	}
	i := reflog.IndexOfName(names, name, func(candidate string) string { return candidate })
	if i < 0 {
		return "", fmt.Errorf("database %w: %s", ErrNotFound, name)
	}
	return names[i], nil
}

// step follows the first of steps: ~N goes back N first parents, and ^N to the Nth parent.
func (t *Tx) step(ctx context.Context, from *commit.Commit, steps string) (_ *commit.Commit, rest string, err error) {
	digits, rest := splitSteps(steps[1:])
	n, err := strconv.ParseUint(cmp.Or(digits, "1"), 10, 31)
	if err != nil {
		return nil, "", fmt.Errorf("ancestor %w: %s", ErrNotFound, steps)
	}
	if steps[0] == '^' && n > 0 {
		if int(n) > len(from.Parents) {
			return nil, "", noParent(from, n)
		}
		parent, err := commit.Load(ctx, t.view, from.Parents[n-1])
		return parent, rest, err
	}
	for from, err = range commit.FirstParents(ctx, t.History(), from) {
		if err != nil || n == 0 {
			return from, rest, err
		}
		n--
	}
	return nil, "", noParent(from, 1)
}

func noParent(c *commit.Commit, number uint64) error {
	return fmt.Errorf("ancestor %w: commit %s has no parent number %d", ErrNotFound, c.Addr, number)
}

// NamesRef reports whether a name is known to be that of a ref. Unlike Resolve, it does not read the ref's commit.
func (t *Tx) NamesRef(ctx context.Context, name Name) bool {
	if err := t.start(ctx); err != nil || t.Outdated() != nil {
		return false
	}
	source, err := t.findRef(ctx, name.Database, name.Revision)
	return err == nil && source.Exists()
}
