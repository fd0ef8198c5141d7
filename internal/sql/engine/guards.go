package engine

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// guards are the variables by which a client limits its own statements.
type guards struct {
	safeUpdates      bool
	selectLimit      int64
	maxExecutionTime time.Duration
	// maxJoinSize is 0 if there is no limit.
	maxJoinSize uint64
}

const (
	erTooBigSelect = 1104
	erUnsafeUpdate = 1175
	erQueryTimeout = 3024
	// noSelectLimit is the default of @@sql_select_limit.
	noSelectLimit = math.MaxInt32
)

var (
	errUnsafeUpdate = mysql.NewSQLError(erUnsafeUpdate, mysql.SSUnknownSQLState,
		"sql_safe_updates is on, and this statement has neither a LIMIT nor a WHERE that uses a key")
	errJoinSize = mysql.NewSQLError(erTooBigSelect, "42000",
		"the join would examine more than max_join_size rows; narrow it, or SET sql_big_selects = 1")
	errExecutionTime = mysql.NewSQLError(erQueryTimeout, mysql.SSUnknownSQLState,
		"the query was interrupted, as it ran for longer than max_execution_time")
)

func milliseconds(count int64) time.Duration {
	return time.Duration(min(count, math.MaxUint32)) * time.Millisecond
}

// These are looked for only in the hints of a statement's syntax tree.
var (
	timeHint     = regexp.MustCompile(`(?is)^/\*\+.*\bMAX_EXECUTION_TIME\s*\(\s*(\d+)\s*\)`)
	variableHint = regexp.MustCompile(`(?is)^/\*\+.*\bSET_VAR\s*\(`)
)

func hintsOf(ast sqlparser.Statement) sqlparser.Comments {
	switch ast := ast.(type) {
	case *sqlparser.Select:
		return ast.Comments
	case *sqlparser.SetOp:
		return hintsOf(ast.Left)
	case *sqlparser.ParenSelect:
		return hintsOf(ast.Select)
	case *sqlparser.Insert:
		return ast.Comments
	case *sqlparser.Update:
		return ast.Comments
	case *sqlparser.Delete:
		return ast.Comments
	}
	return nil
}

// timeLimit is what the hint of a SELECT or @@max_execution_time asks for, or zero.
func (g guards) timeLimit(ast sqlparser.Statement) time.Duration {
	limit := g.maxExecutionTime
	for _, hint := range hintsOf(ast) {
		if match := timeHint.FindSubmatch(hint); match != nil {
			if count, _ := strconv.ParseInt(string(match[1]), 10, 64); count > 0 {
				limit = milliseconds(count)
			}
		}
	}
	if _, isSelect := ast.(sqlparser.SelectStatement); !isSelect {
		return 0
	}
	return limit
}

// check refuses a statement whose syntax shows that it would break or escape a guard.
func (g guards) check(ast sqlparser.Statement) error {
	for _, hint := range hintsOf(ast) {
		if variableHint.Match(hint) {
			return hook.Unsupported("the hint SET_VAR is not supported; use SET")
		}
	}
	where, limit, isEdit := editClauses(ast)
	if isEdit && g.safeUpdates && where == nil && limit == nil {
		return errUnsafeUpdate
	}
	return nil
}

func editClauses(ast sqlparser.Statement) (_ *sqlparser.Where, _ *sqlparser.Limit, isEdit bool) {
	switch ast := ast.(type) {
	case *sqlparser.Update:
		return ast.Where, ast.Limit, true
	case *sqlparser.Delete:
		return ast.Where, ast.Limit, true
	}
	return nil, nil, false
}

// checkSafeUpdate refuses the plan of an UPDATE or DELETE that would scan a whole table.
func (g guards) checkSafeUpdate(ctx *sql.Context, ast sqlparser.Statement, source sql.Node) error {
	_, limit, isEdit := editClauses(ast)
	if !isEdit || !g.safeUpdates || limit != nil {
		return nil
	}
	var err error
	transform.InspectWithOpaque(ctx, source, func(_ *sql.Context, node sql.Node) bool {
		if _, scans := node.(*plan.ResolvedTable); scans || searchesAllRows(ctx, node) {
			err = errUnsafeUpdate
		}
		_, derived := node.(*plan.SubqueryAlias)
		return !derived
	})
	return err
}

// searchesAllRows holds for IS NOT NULL on the first column of an index, where that cannot be NULL.
func searchesAllRows(ctx *sql.Context, node sql.Node) bool {
	search, ok := node.(*plan.IndexedTableAccess)
	if !ok || !search.IsStatic() {
		return false
	}
	lookup, _, _ := search.GetLookup(ctx, nil)
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if len(ranges) != 1 || len(ranges[0]) == 0 || ranges[0][0].UpperBound != (sql.AboveAll{}) {
		return false
	}
	_, name, _ := strings.Cut(search.Index().Expressions()[0], ".")
	schema := search.Schema(ctx)
	_, skipsOnlyNull := ranges[0][0].LowerBound.(sql.AboveNull)
	column := schema.IndexOfColName(name)
	return skipsOnlyNull && column >= 0 && !schema[column].Nullable
}

// checkJoinSize applies @@max_join_size.
func (g guards) checkJoinSize(ctx *sql.Context, join *plan.JoinNode) error {
	if limit := g.maxJoinSize; limit > 0 && examinedRows(ctx, join) > float64(limit) {
		return errJoinSize
	}
	return nil
}

// examinedRows is a guess, as MySQL's is. A search of an index counts as one row.
func examinedRows(ctx *sql.Context, node sql.Node) float64 {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		if table, ok := plantree.TableOf(node).(sql.StatisticsTable); ok {
			count, _, _ := table.RowCount(ctx)
			return float64(count)
		}
	case *plan.JoinNode:
		if !node.Op.IsHash() && !node.Op.IsMerge() {
			return examinedRows(ctx, node.Left()) * examinedRows(ctx, node.Right())
		}
	}
	rows := 1.0
	for _, child := range node.Children() {
		rows = max(rows, examinedRows(ctx, child))
	}
	return rows
}

// limitRows applies @@sql_select_limit to a statement's result. The engine does so for some shapes of plan only.
func (g guards) limitRows(ast sqlparser.Statement, rows sql.RowIter) sql.RowIter {
	limit := g.selectLimit
	if limit >= noSelectLimit || !takesSelectLimit(ast) {
		return rows
	}
	query, _ := ast.(*sqlparser.Select)
	return &limits.FirstRows{RowIter: rows, Left: limit, ReadsAll: query != nil && query.QueryOpts.SQLCalcFoundRows}
}

// limitedListings are the kinds of SHOW that MySQL runs as a SELECT.
var limitedListings = setOf("charset", "collation", "columns", "databases", "fields", "index", "schemas", "status",
	"table status", "tables", "variables")

func takesSelectLimit(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.Select:
		return ast.Limit == nil
	case *sqlparser.SetOp:
		return ast.Limit == nil
	case *sqlparser.ParenSelect:
		return takesSelectLimit(ast.Select)
	case *sqlparser.Show:
		return limitedListings[strings.ToLower(ast.Type)]
	}
	return false
}
