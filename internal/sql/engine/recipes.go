package engine

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/write"
)

// A write whose constants package literals can take out is neither parsed nor planned as a whole. Its sample is, and
// the session keeps the outcome for the next statement of that shape.

// The syntax trees and plans that a session keeps are bounded by the texts of their samples.
const (
	maxSampleBytes = 8 << 10
	maxShapesBytes = 16 << 10
	// shapeOverhead is counted for each, so that there are at most 32.
	shapeOverhead = 512
)

// writeShapes are those that a session has run since it last set a system variable. The zero value has none.
type writeShapes struct {
	known map[string]writeShape
	bytes int
}

type writeShape struct {
	// ast is that of some sample. It only tells the kind of statement and its table, and is never planned again.
	ast    sqlparser.Statement
	recipe *write.Recipe
}

func (w *writeShapes) keep(write *literals.Write, shape writeShape) {
	if !write.Repeatable || write.SampleSize() > maxSampleBytes {
		return
	}
	size := write.SampleSize() + shapeOverhead
	if w.known == nil || w.bytes+size > maxShapesBytes {
		*w = writeShapes{known: make(map[string]writeShape)}
	}
	w.known[write.Shape] = shape
	w.bytes += size
}

// parseSample reports false unless the first statement of a text is a write whose constants can be taken out.
func (s *Session) parseSample(text string, multi bool) (_ Statement, rest string, ok bool) {
	mode := s.settings.mode
	text = sql.RemoveSpaceAndDelimiter(text, ';')
	write := literals.Scan(text, mode.parser.AnsiQuotes, nil)
	if write == nil || write.Length < len(text) && !multi || s.plansEveryWrite {
		return Statement{}, "", false
	}
	statement := Statement{
		Text: strings.TrimSpace(text[:write.Length]), AST: s.writeShapes.known[write.Shape].ast, astOf: earlierSample,
		database: s.GetCurrentDatabase(), mode: mode,
	}
	if statement.AST == nil {
		sampleText, _ := write.Sample()
		sample, _, err := s.parseWhole(sampleText, false, mode)
		if err != nil {
			return Statement{}, "", false
		}
		if statement.AST, statement.astOf = sample.AST, ownSample; len(sampleText) == write.Length {
			statement = sample
		}
	}
	statement.scanned = write
	return statement, strings.TrimPrefix(text[write.Length:], ";"), true
}

// withWholeAST returns the statement with all its constants in the syntax tree.
func (s *Session) withWholeAST(statement Statement) (whole Statement, err error) {
	if statement.astOf == wholeText {
		return statement, nil
	}
	defer s.contain(&err)
	whole, _, err = s.parseWhole(statement.Text, false, statement.mode)
	whole.database, whole.collation = statement.database, statement.collation
	return whole, err
}

// withBound looks for the constants of a prepared write, which are known only with its parameters.
func (st Statement) withBound(bindings Bindings) Statement {
	if len(bindings) > 0 {
		st.scanned = literals.Scan(st.Text, st.mode.parser.AnsiQuotes, bindings)
	}
	return st
}

// followRecipe begins to run a write. It returns neither rows nor an error if the statement needs a plan of its own,
// which is also the way of any mistake in it.
func (s executor) followRecipe(ctx *sql.Context, statement Statement) (sql.RowIter, error) {
	name, isWrite := writtenTable(statement.AST)
	write := statement.scanned
	if write == nil || !isWrite || statement.mode != s.settings.mode || s.plansEveryWrite ||
		statement.collation != sql.Collation_Unspecified && statement.collation != s.BaseSession.GetCollation() {
		return nil, nil
	}
	t, err := s.storedTable(ctx, name)
	if t == nil {
		return nil, err
	}
	shape, isKnown := s.writeShapes.known[write.Shape]
	if !isKnown || shape.recipe != nil && !shape.recipe.Suits(t) {
		if shape, err = s.planSample(ctx, statement, t); err != nil {
			return nil, nil //nolint:nilerr // the whole statement meets the error again, in its own words
		}
		s.writeShapes.keep(write, shape)
	}
	if shape.recipe == nil || !shape.recipe.Suits(t) {
		return nil, nil
	}
	s.ClearWarnings()
	return shape.recipe.Begin(ctx, t, write, s.engine.gms.Analyzer.Catalog), nil
}

// storedTable finds a table as the planner does. It leaves to that all names which are not of a stored table.
func (s executor) storedTable(ctx *sql.Context, name sqlparser.TableName) (*table.Table, error) {
	databaseName := cmp.Or(name.DbQualifier.String(), s.GetCurrentDatabase())
	if databaseName == "" || strings.EqualFold(databaseName, sql.InformationSchemaDatabaseName) {
		return nil, nil
	}
	var found sql.Table
	db, err := provider{}.Database(ctx, databaseName)
	if err == nil {
		found, _, err = db.GetTableInsensitive(ctx, name.Name.String())
	}
	if err != nil && !sql.ErrDatabaseNotFound.Is(err) {
		return nil, err
	}
	stored, _ := found.(*table.Table)
	return stored, nil
}

// planSample gives a shape without a recipe if each of its statements needs a plan.
func (s executor) planSample(ctx *sql.Context, statement Statement, t *table.Table) (shape writeShape, err error) {
	text, bindings := statement.scanned.Sample()
	sample := Statement{Text: text, AST: statement.AST}
	if statement.astOf == earlierSample || len(bindings) > 0 {
		if sample, _, err = s.parseWhole(text, false, statement.mode); err != nil {
			return shape, err
		}
	}
	shape.ast = sample.AST
	where, _, _ := editClauses(sample.AST)
	compared := comparedColumns(where)
	if where != nil && !write.IsKeyedBy(t, compared) {
		return shape, nil
	}
	s.ClearWarnings()
	s.current.columnNames = nil
	restore, err := s.restate(ctx, sample, bindings)
	defer restore()
	if err != nil {
		return shape, err
	}
	planned, err := s.engine.gms.BoundQueryPlan(ctx, sample.Text, sample.AST, bindings)
	if err != nil {
		return shape, err
	}
	rows, err := s.engine.gms.Analyzer.ExecBuilder.Build(ctx, planned, nil)
	if err == nil && s.WarningCount() == 0 {
		shape.recipe = write.RecipeOf(ctx, rows, statement.scanned, compared)
	}
	return shape, err
}

func writtenTable(ast sqlparser.Statement) (_ sqlparser.TableName, found bool) {
	var tables sqlparser.TableExprs
	switch ast := ast.(type) {
	case *sqlparser.Insert:
		return ast.Table, true
	case *sqlparser.Update:
		tables = ast.TableExprs
	case *sqlparser.Delete:
		tables = ast.TableExprs
	}
	if len(tables) == 1 {
		if only, ok := tables[0].(*sqlparser.AliasedTableExpr); ok {
			name, isName := only.Expr.(sqlparser.TableName)
			return name, isName
		}
	}
	return sqlparser.TableName{}, false
}

// comparedColumns lists the columns on the left of a clause's comparisons, as they are written.
func comparedColumns(where *sqlparser.Where) (names []string) {
	if where == nil {
		return nil
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if comparison, ok := node.(*sqlparser.ComparisonExpr); ok {
			if column, ok := comparison.Left.(*sqlparser.ColName); ok {
				names = append(names, column.Name.String())
			}
		}
		return true, nil
	}, where.Expr)
	return names
}
