package merge

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// storedColumn is one of a table on some side of a merge, which is known by the ID of its layout.
type storedColumn struct {
	table  string
	layout chunk.Addr
	tag    uint64
}

// withMergedTags gives the foreign keys of one side with the tags that their columns have in the merged tables.
func (m *merger) withMergedTags(
	ctx *sql.Context, side *table.RootValue, keys []serial.ForeignKey,
) ([]serial.ForeignKey, error) {
	if !m.branches.ByUs.Reshape() && !m.branches.ByThem.Reshape() {
		return keys, nil
	}
	keys = slices.Clone(keys)
	for i := range keys {
		for _, end := range []*serial.ForeignKeyEnd{&keys[i].Child, &keys[i].Parent} {
			if err := m.retagEnd(ctx, side, end); err != nil && !table.IsBadDefinition(err) {
				return nil, err
			}
		}
	}
	return keys, nil
}

func (m *merger) retagEnd(ctx *sql.Context, side *table.RootValue, end *serial.ForeignKeyEnd) error {
	name, merged, err := m.root.Find(ctx, end.Table)
	if merged == nil {
		return err
	}
	own, err := m.root.GetFrom(ctx, side, name)
	if own == nil || own.Layout.ID == merged.Layout.ID {
		return err
	}
	end.Tags = slices.Clone(end.Tags)
	isNoted := false
	for i, tag := range end.Tags {
		if later, found := m.mergedTags[storedColumn{name, own.Layout.ID, tag}]; found {
			end.Tags[i], isNoted = later, true
		}
	}
	if isNoted {
		return nil
	}
	t, err := m.trioNamed(ctx, name)
	if err != nil || t.ours == nil || t.theirs == nil {
		return err
	}
	if err := t.identify(ctx); err != nil || t.byUs.sources == nil {
		return err
	}
	if stated, found := m.statedSources[name]; found {
		t.byUs.sources, t.byThem.sources = stated[0], stated[1]
	}
	// positionsIn leads to the base from a table that has the schema of one of the three.
	positionsIn := func(contents *table.Contents) []int {
		switch contents.Layout.ID {
		case t.ours.Layout.ID:
			return t.byUs.sources
		case t.theirs.Layout.ID:
			return t.byThem.sources
		}
		return pairColumns(t.base.Layout, contents.Layout, false, nil)
	}
	from, to := positionsIn(own), positionsIn(merged)
	for i, tag := range end.Tags {
		if at := own.Layout.ColumnByTag(tag); at >= 0 && from[at] >= 0 && slices.Contains(to, from[at]) {
			end.Tags[i] = merged.Layout.Columns[slices.Index(to, from[at])].Tag
		}
	}
	return nil
}
