package systable

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// commitNamed resolves an argument. Nothing is ever staged here, and only a transaction has uncommitted changes.
func (c *call) commitNamed(spec string) (*commit.Commit, error) {
	if strings.EqualFold(spec, "WORKING") || strings.EqualFold(spec, "STAGED") {
		if c.host.Tx().Edited() != nil {
			return nil, hook.Unsupported("the changes of an open transaction cannot be compared; commit them first")
		}
		spec = "HEAD"
	}
	revision, err := c.host.Tx().ResolveHistory(c.ctx, c.at.Relative(spec))
	return revision.Commit, err
}

func (c *call) commitsNamed(specs ...string) (commits []*commit.Commit, _ error) {
	for _, spec := range specs {
		found, err := c.commitNamed(spec)
		if err != nil {
			return nil, err
		}
		commits = append(commits, found)
	}
	return commits, nil
}

func (c *call) mergeBase(a, b string) (*commit.Commit, error) {
	both, err := c.commitsNamed(a, b)
	if err != nil {
		return nil, err
	}
	return commit.MergeBase(c.ctx, c.host.Tx().History(), both[0], both[1])
}

// log is the table function dolt_log.
func (c *call) log() (*computedTable, error) {
	const usage = "[REVISION | ^REVISION | A..B | A...B]... [--not REVISION...] [--all] [--tables A,B] [--merges] " +
		"[--min-parents N] [--parents] [--decorate short|full|no]"
	tables, minParents := c.StringSliceP("tables", "t", nil, ""), c.Int("min-parents", 0, "")
	merges, all, decorate := c.Bool("merges", false, ""), c.Bool("all", false, ""), c.String("decorate", "no", "")
	c.Bool("parents", false, "") // which are always shown
	if not := slices.Index(c.Words, "--not"); not >= 0 {
		c.Words = slices.Delete(c.Words, not, not+1)
		for i := not; i < len(c.Words) && !strings.HasPrefix(c.Words[i], "-"); i++ {
			c.Words[i] = "^" + c.Words[i]
		}
	}
	specs, err := c.Read(0, math.MaxInt, usage)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"short", "full", "no", "auto"}, *decorate) {
		return nil, c.Misuse("unknown style "+*decorate, usage)
	}
	if *merges {
		*minParents = max(*minParents, 2)
	}
	heads, excluded, err := c.logRange(specs)
	if err != nil {
		return nil, err
	}
	var labels map[chunk.Addr][]string
	decorates := *decorate == "short" || *decorate == "full"
	if decorates || *all {
		var targets []*commit.Commit
		if targets, labels, err = c.labels(*decorate == "full"); err != nil {
			return nil, err
		}
		if *all {
			heads = append(heads, targets...)
		}
	}
	const refsColumn = 7
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		history := c.host.Tx().History()
		if len(*tables) > 0 || *minParents > 0 { // the newest commits may not be listed
			where.top = top{}
		}
		entries := logFor(ctx, c.host.Tx(), where, heads, excluded)
		if len(*tables) > 0 {
			reads := func(ctx context.Context, entry *commit.Commit) error {
				_, err := touches(ctx, c.host.Tx(), entry, *tables)
				return err
			}
			entries = chunk.Prefetching(ctx, history.Chunks, entries, reads)
		}
		for entry, err := range entries {
			if err != nil {
				return err
			}
			wanted := len(entry.Parents) >= *minParents
			if wanted && len(*tables) > 0 {
				wanted, err = touches(ctx, c.host.Tx(), entry, *tables)
			}
			if wanted && err == nil {
				row := rowInSessionZone(ctx, logRow(entry))
				if decorates {
					row[refsColumn] = strings.Join(labels[entry.Addr], ", ")
				}
				err = emit(row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return &computedTable{schema: findSystemTable("dolt_log").schema, rows: emitting(list)}, nil
}

// logRange returns the commits whose ancestors are listed, and those whose ancestors are left out.
func (c *call) logRange(specs []string) (heads, excluded []*commit.Commit, err error) {
	var from, except []string
	for _, spec := range specs {
		if a, b, either := strings.Cut(spec, "..."); either {
			both, err := c.commitsNamed(a, b)
			if err != nil {
				return nil, nil, err
			}
			bases, err := commit.MergeBases(c.ctx, c.host.Tx().History(), both[0], both[1])
			if err != nil {
				return nil, nil, err
			}
			from, excluded = append(from, a, b), append(excluded, bases...)
		} else if a, b, since := strings.Cut(spec, ".."); since {
			from, except = append(from, b), append(except, a)
		} else if name, negated := strings.CutPrefix(spec, "^"); negated {
			except = append(except, name)
		} else {
			from = append(from, spec)
		}
	}
	if from == nil {
		from = []string{"HEAD"}
	}
	if heads, err = c.commitsNamed(from...); err != nil {
		return nil, nil, err
	}
	named, err := c.commitsNamed(except...)
	return heads, append(excluded, named...), err
}

// labels reads all branches and tags. It returns their commits, and the names that each of those has.
func (c *call) labels(full bool) (targets []*commit.Commit, _ map[chunk.Addr][]string, _ error) {
	head, err := c.host.Tx().Resolve(c.ctx, c.at)
	view, viewErr := c.host.Tx().View(c.ctx)
	if err = cmp.Or(err, viewErr); err == nil {
		err = c.host.Tx().CheckRefs(head.Database)
	}
	if err != nil {
		return nil, nil, err
	}
	peel := func(ctx context.Context, ref reflog.LiveRef) error {
		_, err := commit.Peel(ctx, view, ref.Target)
		return err
	}
	labels := make(map[chunk.Addr][]string)
	for _, kind := range []string{refname.BranchPrefix, refname.TagPrefix} {
		if err := c.host.Tx().Watch(head.Database, kind+"*"); err != nil {
			return nil, nil, err
		}
		for ref, err := range chunk.Prefetching(c.ctx, view, view.Refs(head.Database, kind), peel) {
			if err = cmp.Or(err, turns.SmallStep(c.ctx)); err != nil {
				return nil, nil, err
			}
			target, err := commit.Peel(c.ctx, view, ref.Target)
			if err != nil {
				return nil, nil, err
			}
			label := ref.Name
			if !full {
				label = label[len(kind):]
			}
			if kind == refname.TagPrefix {
				label = "tag: " + label
			} else if ref.Name == refname.Branch(head.Branch) {
				label = "HEAD -> " + label
			}
			labels[target.Addr] = append(labels[target.Addr], label)
			if len(labels[target.Addr]) == 1 {
				targets = append(targets, target)
			}
		}
	}
	return targets, labels, nil
}

// touches reports whether a commit differs from any of its parents in one of the tables.
func touches(ctx context.Context, tx *vcs.Tx, c *commit.Commit, tables []string) (bool, error) {
	steps, err := stepsTo(ctx, tx, c)
	if err != nil {
		return false, err
	}
	isChosen := func(changed string) bool {
		return slices.ContainsFunc(tables, func(name string) bool { return strings.EqualFold(name, changed) })
	}
	for _, at := range steps {
		if differs, err := merge.AnyDiffers(ctx, tx.Committed(), at.from.Root, c.Root, isChosen); differs || err != nil {
			return differs, err
		}
	}
	return false, nil
}
