package vcs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// notesSinceHead names only tables and columns of the head and of root. It leaves out the passing names of new columns,
// and says only that they had another first default: the branch has never shown either.
func (p publishing) notesSinceHead(ctx *sql.Context, root *table.Root, addr chunk.Addr) (n notes, _ error) {
	if parted, err := p.m.partingOf(ctx, p.head, p.source.Commit); err != nil {
		return n, err
	} else if !parted.isKnown() { // even of a table that looks as it did
		names, err := root.AllNames(ctx)
		for _, name := range names {
			n.origins = append(n.origins, merge.Origin{Kind: merge.StepsUnknown, Table: name})
		}
		return n, err
	}
	n, err := p.m.notesFor(ctx, folding{base: p.head, ours: p.head, theirs: p.source.Commit, root: addr})
	n.origins = slices.DeleteFunc(n.origins, func(o merge.Origin) bool { return o.IsPassingName() || o.IsRespelt })
	for i := range n.origins {
		if n.origins[i].Kind == merge.Began {
			n.origins[i].Text = merge.UnknownStart
		}
	}
	if err != nil {
		return n, err
	}
	returning, err := p.originsOfReturning(ctx, addr)
	n.origins = append(n.origins, returning...)
	return n, err
}

// originsOfReturning is for the tables that the head lacks, and that the branch has had. A merge takes each for a reload of
// its last version there, and pairs the columns by name. So its steps are unknown unless the source has left it as it was.
func (p publishing) originsOfReturning(ctx *sql.Context, addr chunk.Addr) (origins []merge.Origin, _ error) {
	gained, err := merge.Gained(ctx, p.m.historyStore(), p.head.Root, addr)
	if err != nil {
		return nil, err
	}
	lastHolders, err := p.lastHolders(ctx, slices.DeleteFunc(gained, func(o merge.Origin) bool { return o.Column != "" }))
	if err != nil {
		return nil, err
	}
	changedSince := map[*commit.Commit][]string{}
	for _, name := range slices.Sorted(maps.Keys(lastHolders)) {
		last := lastHolders[name]
		if _, isRead := changedSince[last]; !isRead {
			if changedSince[last], err = p.reshapedSince(ctx, last, addr); err != nil {
				return nil, err
			}
		}
		if slices.ContainsFunc(changedSince[last], func(other string) bool { return strings.EqualFold(other, name) }) {
			origins = append(origins, merge.Origin{Kind: merge.StepsUnknown, Table: name})
		}
	}
	return origins, nil
}

// lastHolders gives the latest commit of the branch that has each of some tables, if any has. A drop is a landmark.
func (p publishing) lastHolders(ctx *sql.Context, sought []merge.Origin) (map[string]*commit.Commit, error) {
	holders := map[string]*commit.Commit{}
	for landmark, err := range commit.Landmarks(ctx, p.m.source(), []*commit.Commit{p.head}, nil) {
		if err != nil || len(holders) == len(sought) {
			return holders, err
		}
		parents, err := commit.LoadParents(ctx, p.m.chunks, landmark)
		if err != nil {
			return nil, err
		}
		for _, parent := range parents {
			root, err := table.Open(ctx, p.m.historyStore(), parent.Root)
			if err != nil {
				return nil, err
			}
			for _, o := range sought {
				if stored, _, err := root.Find(ctx, o.Table); err != nil && !table.IsBadDefinition(err) {
					return nil, err
				} else if stored != "" && holders[o.Table] == nil {
					holders[o.Table] = parent
				}
			}
		}
	}
	return holders, nil
}

// reshapedSince names the tables whose names or columns may mean something else in the publication than in a commit.
func (p publishing) reshapedSince(ctx *sql.Context, last *commit.Commit, addr chunk.Addr) ([]string, error) {
	names, redefinedErr := merge.Redefined(ctx, p.m.historyStore(), last.Root, addr)
	since, err := p.m.notesFor(ctx, folding{base: last, ours: last, theirs: p.source.Commit, root: addr})
	for _, o := range slices.Concat(since.origins, since.doubts) {
		names = append(names, o.Table)
	}
	return names, cmp.Or(redefinedErr, err)
}
