package plans

import (
	"fmt"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/fulltext"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// storedMatch is a MATCH that sees rows as they are stored. The engine finds a row in the index by a hash of all its
// values, and would miss one whose TIMESTAMP is shown in the session's time zone.
type storedMatch struct{ *expression.MatchAgainst }

func matchStoredRows(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if _, isMatch := e.(*expression.MatchAgainst); !isMatch {
		return e, transform.SameTree, nil
	}
	copied, err := e.WithChildren(ctx, e.Children()...)
	if err != nil {
		return nil, transform.SameTree, err
	}
	match := copied.(*expression.MatchAgainst)
	if match.DocCountTable != nil && match.GlobalCountTable != nil {
		match.DocCountTable, match.GlobalCountTable = wordCounts{match.DocCountTable}, wordCounts{match.GlobalCountTable}
	}
	return storedMatch{match}, transform.NewTree, nil
}

// wordCounts is a table of a word, perhaps the key of a row, and a count. Dolt keeps twins apart there, such as 'Straße'
// and 'Strasse', while the engine demands that a lookup of a whole key gives one row.
type wordCounts struct{ sql.IndexAddressableTable }

func (w wordCounts) IndexedAccess(ctx *sql.Context, lookup sql.IndexLookup) sql.IndexedTable {
	found := w.IndexAddressableTable.IndexedAccess(ctx, lookup)
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if len(ranges) != 1 || len(ranges[0]) != len(w.Schema(ctx))-1 {
		return found
	}
	var key sql.Row
	for _, column := range ranges[0] {
		point, isPoint := column.LowerBound.(sql.Below)
		if !isPoint {
			return found
		}
		key = append(key, point.Key)
	}
	return summedCounts{found, key}
}

// summedCounts adds up the counts of all spellings of a word, and leaves out those of a row whose key is only a twin.
type summedCounts struct {
	sql.IndexedTable
	key sql.Row
}

func (s summedCounts) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	iter, err := s.IndexedTable.PartitionRows(ctx, partition)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, iter)
	if err != nil || len(rows) == 0 {
		return sql.RowsToRowIter(), err
	}
	schema, sum := s.Schema(ctx), uint64(0)
	for _, row := range rows {
		order := 0
		for i := 1; i < len(s.key) && order == 0; i++ {
			if order, err = schema[i].Type.Compare(ctx, row[i], s.key[i]); err != nil {
				return nil, err
			}
		}
		if count, _ := row[len(s.key)].(uint64); order == 0 {
			sum += count
		}
	}
	return sql.RowsToRowIter(append(rows[0][:len(s.key):len(s.key)], sum)), nil
}

func (m storedMatch) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	match, err := m.MatchAgainst.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return storedMatch{match.(*expression.MatchAgainst)}, nil
}

func (m storedMatch) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if view, fields := calendar.ViewOf(ctx), m.ColumnsAsGetFields(); !view.IsUTC() && fields != nil {
		schema := m.ParentTable.Schema(ctx)
		row = row.Copy()
		own := row[max(fields[0].Index()-schema.IndexOfColName(fields[0].Name()), 0):]
		for i, column := range schema {
			if shown, isTime := own[i].(time.Time); isTime && column.Type.Type() == sqltypes.Timestamp {
				own[i] = view.Instant(shown)
			}
		}
	}
	return m.MatchAgainst.Eval(ctx, row)
}

// searchByWords has a filter that demands a MATCH read only the rows that the index lists for its words.
func searchByWords(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	filter, isFilter := node.(*plan.Filter)
	if !isFilter {
		return node, transform.SameTree, nil
	}
	source, _ := filter.Child.(plan.TableIdNode)
	scan, scans := source.(*plan.ResolvedTable)
	if alias, isAlias := source.(*plan.TableAlias); isAlias {
		scan, scans = alias.Child.(*plan.ResolvedTable)
	}
	if !scans {
		return node, transform.SameTree, nil
	}
	if t, ours := scan.UnderlyingTable().(*table.Table); !ours || t.Projection != nil || t.Filter != nil || t.Backwards {
		return node, transform.SameTree, nil
	}
	for _, term := range expression.SplitConjunction(ctx, filter.Expression) {
		match, isMatch := term.(storedMatch)
		if !isMatch || match.KeyCols.Type == fulltext.KeyType_None {
			continue
		}
		if fields := match.ColumnsAsGetFields(); fields != nil && fields[0].TableId() == source.Id() {
			search := *scan
			search.Table = wordSearch{&rowexec.FulltextFilterTable{MatchAgainst: match.MatchAgainst, Table: scan}}
			return plan.NewFilter(ctx, filter.Expression, plan.NewTableAlias(source.Name(), &search)),
				transform.NewTree, nil
		}
	}
	return node, transform.SameTree, nil
}

// wordSearch mends the engine's search, which returns a row once for each of the words that it has.
type wordSearch struct{ *rowexec.FulltextFilterTable }

func (s wordSearch) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	rows, err := s.FulltextFilterTable.PartitionRows(ctx, partition)
	if err != nil {
		return nil, err
	}
	return &unrepeatedRows{rows, s.MatchAgainst.KeyCols.Positions, make(map[string]bool)}, nil
}

type unrepeatedRows struct {
	sql.RowIter
	key  []int
	seen map[string]bool
}

func (u *unrepeatedRows) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := u.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		var id []byte
		for _, position := range u.key {
			id = strconv.AppendQuote(id, fmt.Sprint(row[position]))
		}
		if !u.seen[string(id)] {
			u.seen[string(id)] = true
			return row, nil
		}
	}
}
