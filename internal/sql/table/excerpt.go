package table

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// KeepOnly drops all but the named tables and views, their indexes, and the foreign keys among them. Triggers, procedures
// and Dolt's other tables go too, since they may tell of anything. It refuses a view that reads something else.
// database is the name by which a view may call this root.
func (r *Root) KeepOnly(ctx *sql.Context, database string, names []string) error {
	var tables set.Of[string]
	var views []fragment
	for _, name := range names {
		stored, table, err := r.Find(ctx, name)
		if err != nil {
			return err
		}
		if table != nil && !IsSystemTable(stored) {
			tables.Add(stored)
			for _, words := range fullTextTablesOf(table) {
				tables.Add(words)
			}
			continue
		}
		view, err := r.viewWithin(ctx, database, name, names)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(views, func(other fragment) bool { return other.name == view.name }) {
			views = append(views, view)
		}
	}
	if len(views) > 0 {
		tables.Add(FragmentTable)
		if err := r.keepFragments(ctx, views); err != nil {
			return err
		}
	}
	all, err := r.AllNames(ctx)
	if err != nil {
		return err
	}
	for _, name := range all {
		if !tables[name] {
			r.Set(name, nil)
		}
	}
	return r.EditForeignKeys(ctx, func(keys []serial.ForeignKey) ([]serial.ForeignKey, error) {
		return slices.DeleteFunc(keys, func(key serial.ForeignKey) bool {
			return !isAmong(key.Child.Table, names) || !isAmong(key.Parent.Table, names)
		}), nil
	})
}

func isAmong(name string, names []string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return reflog.SameName(name, other) })
}

// fullTextTablesOf names those in which Dolt keeps the words of a table.
func fullTextTablesOf(table *Contents) (names []string) {
	for _, index := range table.Layout.Indexes {
		if index.FullText {
			names = append(names, index.FullTextInfo.Tables[:]...)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !IsSystemTable(name) })
}

// viewWithin finds a view, which may read only the named tables and views, as they are in this root.
func (r *Root) viewWithin(ctx *sql.Context, database, name string, names []string) (fragment, error) {
	found, err := r.fragments(ctx, viewFragment, name)
	if err != nil {
		return fragment{}, err
	} else if len(found) == 0 || name == "" {
		return fragment{}, sql.ErrTableNotFound.New(name)
	}
	query := QueryOfView(ctx, found[0].view())
	if query == nil {
		return fragment{}, fmt.Errorf("view %s has a definition that cannot be read", name)
	} else if readsHistory(query) {
		return fragment{}, fmt.Errorf("view %s reads history, which is left out", name)
	}
	for _, read := range naming.PresentTables(query, database) {
		if read.DbQualifier.String() != database || !isAmong(read.Name.String(), names) {
			return fragment{}, fmt.Errorf("view %s reads %s.%s, which is left out", name, read.DbQualifier, read.Name)
		}
	}
	return found[0], nil
}

// QueryOfView is nil if the definition does not parse.
func QueryOfView(ctx *sql.Context, view sql.ViewDefinition) sqlparser.Statement {
	options := sql.NewSqlModeFromString(view.SqlMode).ParserOptions()
	parsed, _, _, err := syntax.NewParser(limits.NewParser()).
		ParseWithOptions(ctx.Context, view.CreateViewStatement, ';', false, options)
	if create, ok := parsed.(*sqlparser.DDL); err == nil && ok && create.ViewSpec != nil {
		return create.ViewSpec.ViewExpr
	}
	return nil
}

func readsHistory(query sqlparser.Statement) (reads bool) {
	syntax.WalkSyntax(query, func(node sqlparser.SQLNode) bool {
		switch node := node.(type) {
		case *sqlparser.AliasedTableExpr:
			reads = reads || node.AsOf != nil
		case *sqlparser.TableFuncExpr:
			reads = true
		}
		return !reads
	})
	return reads
}

// keepFragments empties the table of definitions, but for some of its own.
func (r *Root) keepFragments(ctx *sql.Context, kept []fragment) error {
	table, err := r.Get(ctx, FragmentTable)
	if err != nil {
		return err
	}
	r.Set(FragmentTable, EmptyContents(table.Layout))
	return r.editFragments(ctx, func(w *Writer) error {
		for _, f := range kept {
			if err := w.insert(ctx, f.row); err != nil {
				return err
			}
		}
		return nil
	})
}

// CheckReachesNoCommit is for a root without unflushed changes. Only what Dolt records of an unsettled merge leads from
// a table to a commit. The tables' definitions need not be readable.
func (r *Root) CheckReachesNoCommit(ctx *sql.Context) error {
	for entry, err := range r.TablesOf(r.Base).All(ctx) {
		if err != nil {
			return err
		}
		data, err := r.Storage.Source.Chunks.Get(ctx, chunk.Addr(entry.Value))
		if err != nil {
			return err
		}
		table, err := serial.DecodeTable(data)
		if err != nil {
			return err
		}
		if unsettled, err := r.hasArtifacts(ctx, table.Artifacts); err != nil {
			return err
		} else if unsettled {
			return fmt.Errorf("table %s has %s, which lead to its history; settle them in Dolt, or leave the table out",
				entry.Key, artifactsInWords)
		}
	}
	return nil
}
