package merge

import (
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// sourcesOf gives the earlier name of each table that one commit has changed, unless the table is new. Tags alone cannot
// tell a rename: all tables that were created under one name have the same.
func sourcesOf(was, is map[string]*table.Contents, origins []Origin) map[string]string {
	sources, settled, taken := map[string]string{}, set.Of[string]{}, set.Of[string]{}
	for _, o := range origins {
		if o.Column == "" && o.Kind == AddedAgain {
			settled[o.Table] = true
		} else if o.Column == "" && o.Kind == Continues && was[o.Text] != nil && is[o.Table] != nil {
			sources[o.Table], settled[o.Table], taken[o.Text] = o.Text, true, true
		}
	}
	names, formerNames := slices.Sorted(maps.Keys(is)), slices.Sorted(maps.Keys(was))
	pair := func(name, former string) {
		if !settled[name] && !taken[former] {
			sources[name], settled[name], taken[former] = former, true, true
		}
	}
	stays := func(name string) bool {
		return was[name] != nil && is[name] != nil && table.ShareTag(was[name].Layout, is[name].Layout)
	}
	// Every commit comes here, so only the tables that may have changed places have their rows hashed.
	shapeOf := func(contents *table.Contents) rowsOf {
		return rowsOf{layout: contents.Layout.ID, count: contents.Count}
	}
	alike := map[rowsOf][]string{}
	for _, former := range formerNames {
		alike[shapeOf(was[former])] = append(alike[shapeOf(was[former])], former)
	}
	hasRowsOf := func(name, former string) bool {
		return is[name] != nil && was[former] != nil && rowsIn(is[name]) == rowsIn(was[former])
	}
	for _, isEmpty := range []bool{false, true} {
		for _, name := range names {
			for _, former := range alike[shapeOf(is[name])] {
				if name != former && isEmpty == (is[name].Count == 0) && (!isEmpty || settled[former] || !stays(former)) &&
					hasRowsOf(name, former) && !hasRowsOf(name, name) && !hasRowsOf(former, former) {
					pair(name, former)
				}
			}
		}
	}
	// Of two tables with its tags, one that is new and has rows is likelier to be the old one than an empty one is.
	for _, former := range formerNames {
		if taken[former] || stays(former) && !settled[former] && (is[former].Count > 0 || was[former].Count == 0) {
			continue
		}
		for _, name := range names {
			if !stays(name) && table.ShareTag(was[former].Layout, is[name].Layout) && (is[name].Count > 0 || !stays(former)) {
				pair(name, former)
			}
		}
	}
	for _, name := range names {
		if was[name] != nil {
			pair(name, name)
		}
	}
	return sources
}
