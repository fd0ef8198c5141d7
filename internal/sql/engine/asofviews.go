package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// query has the engine plan a statement, and start it.
func (s executor) query(ctx *sql.Context, statement Statement, bindings Bindings) (sql.Schema, sql.RowIter, error) {
	s.current.columnNames = nil
	statement, err := s.settleView(ctx, statement)
	if err != nil {
		return nil, nil, naming.ExplainDotted(s.Statement(), err)
	}
	restore, err := s.restate(ctx, statement, bindings)
	defer restore()
	if err != nil {
		return nil, nil, err
	}
	var notes hook.ResultNotes
	s.current.resultNotes = &notes
	schema, rows, _, err := s.engine.gms.QueryWithBindings(ctx, statement.Text, statement.AST, bindings, nil)
	if _, calls := statement.AST.(*sqlparser.Call); !calls { // whose result is that of a query which has passed here
		schema = withBounds(schema, notes.Bounds)
	}
	s.current.columnsBehind = notes.Behind
	return schema, rows, naming.ExplainDotted(statement.AST, err)
}

// pinRevisions restates `name AS OF revision` as a name in `database/hash`, until restore is called. The engine takes
// the definition of a view, and the tables of a full-text index, from the database that is named, whatever AS OF says.
func (s executor) pinRevisions(ctx *sql.Context, statement Statement, bindings Bindings) (restore func(), _ error) {
	originals := make(map[*sqlparser.AliasedTableExpr]sqlparser.AliasedTableExpr)
	qualifiers := make(map[*sqlparser.ColName]sqlparser.TableName)
	given := maps.Clone(bindings)
	restore = func() {
		for column, qualifier := range qualifiers {
			column.Qualifier = qualifier
		}
		maps.Copy(bindings, given)
		for source, original := range originals {
			*source = original
		}
	}
	if statement.Text != "" && !mayHaveAsOf(statement.Text) {
		return restore, nil
	}
	sources, searches := sourcesAsOf(statement.AST)
	for _, source := range sources {
		name := source.Expr.(sqlparser.TableName)
		head := database{cmp.Or(name.DbQualifier.String(), s.GetCurrentDatabase())}
		if strings.EqualFold(head.name, sql.InformationSchemaDatabaseName) {
			continue
		}
		_, isView, err := head.GetViewDefinition(ctx, name.Name.String())
		if err != nil {
			continue // the engine reports this in its own words, as it does a bad revision of a table
		}
		then, err := s.openAsWritten(ctx, head, source.AsOf.Time, bindings)
		if err == nil && !isView && then != nil {
			_, isView, err = then.Root.GetViewDefinition(ctx, name.Name.String())
		}
		switch {
		case !isView && !searches:
			continue
		case err != nil:
			return restore, err
		case then == nil:
			return restore, sql.ErrUnboundPreparedStatementVariable.New(syntax.ParameterName(source.AsOf.Time))
		}
		originals[source] = *source
		// The engine refuses a statement that does not use all its bindings.
		syntax.Inspect(syntax.SelectOf(source.AsOf.Time),
			func(node sqlparser.SQLNode) { delete(bindings, syntax.ParameterName(node)) })
		syntax.Inspect(statement.AST, func(node sqlparser.SQLNode) {
			if column, ok := node.(*sqlparser.ColName); ok && !column.Qualifier.DbQualifier.IsEmpty() &&
				reflog.SameName(column.Qualifier.DbQualifier.String(), head.name) &&
				reflog.SameName(column.Qualifier.Name.String(), name.Name.String()) {
				qualifiers[column], column.Qualifier = column.Qualifier, sqlparser.TableName{Name: name.Name}
			}
		})
		hash := then.Commit.Addr.String()
		name.DbQualifier = sqlparser.NewTableIdent(then.Database + "/" + hash)
		source.Expr, source.AsOf = name, &sqlparser.AsOf{Time: sqlparser.NewStrVal([]byte(hash))}
	}
	return restore, nil
}

// mayHaveAsOf spares most statements a walk of their syntax.
func mayHaveAsOf(text string) bool {
	spellings := []string{"OF", "of", "Of", "oF"}
	return slices.ContainsFunc(spellings, func(of string) bool { return strings.Contains(text, of) })
}

// sourcesAsOf lists the tables and views that have an AS OF, and reports whether the statement has a MATCH.
func sourcesAsOf(ast sqlparser.Statement) (sources []*sqlparser.AliasedTableExpr, searches bool) {
	switch ast := ast.(type) {
	case nil:
		return nil, false
	case *sqlparser.Insert:
		if _, selects := ast.Rows.(sqlparser.SelectStatement); !selects {
			return nil, false // the walk would cost a large INSERT much
		}
	case *sqlparser.DDL:
		if ast.ViewSpec != nil {
			return nil, false
		}
	}
	syntax.Inspect(ast, func(node sqlparser.SQLNode) {
		switch node := node.(type) {
		case *sqlparser.MatchExpr:
			searches = true
		case *sqlparser.AliasedTableExpr:
			if _, named := node.Expr.(sqlparser.TableName); named && node.AsOf != nil && node.AsOf.Time != nil {
				sources = append(sources, node)
			}
		}
	})
	return sources, searches
}

// openAsWritten evaluates an AS OF. It returns nil for a parameter whose value is not among the bindings.
func (s *Session) openAsWritten(
	ctx *sql.Context, d database, asOf sqlparser.Expr, bindings Bindings,
) (*vcs.Checkout, error) {
	if name := syntax.ParameterName(asOf); name != "" {
		if asOf = bindings[name]; asOf == nil {
			return nil, nil
		}
	}
	switch asOf := asOf.(type) {
	case *sqlparser.SQLVal:
		return d.openAsOf(ctx, string(asOf.Val))
	case *sqlparser.ColName:
		if !syntax.IsVariable(asOf) {
			return d.openAsOf(ctx, asOf.String())
		}
	}
	builder := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil)
	builder.SetBindings(bindings)
	node, _, err := builder.BindOnly(syntax.SelectOf(asOf), "", nil)
	if err != nil {
		return nil, err
	}
	project, isPlain := node.(*plan.Project)
	if !isPlain {
		return nil, sql.ErrInvalidAsOfExpression.New(sqlparser.String(asOf))
	}
	value, err := project.Projections[0].Eval(ctx, nil)
	if err != nil {
		return nil, err
	}
	return d.openAsOf(ctx, value)
}
