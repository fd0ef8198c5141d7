package enginetest

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var prefixRefusal = regexp.MustCompile(`unique key (\w+) of (\w+) keeps its prefix in bytes`)

// isOverPrefix picks the refusal of a row that Dolt would take for a duplicate, and MySQL would not. It fails the test
// unless two such rows are among those that the table has and that the statement would write.
func isOverPrefix(t *testing.T, db asker, statement string, err error) bool {
	t.Helper()
	refusal := prefixRefusal.FindStringSubmatch(fmt.Sprint(err))
	if refusal != nil {
		require.True(t, hasRowsCutAlike(t, db, refusal[2], refusal[1], statement), "needless: %v\n%s", err, statement)
	}
	return refusal != nil
}

func hasRowsCutAlike(t *testing.T, db asker, table, key, statement string) bool {
	definitions := strings.ReplaceAll(statement+answer(db, "SHOW CREATE TABLE "+table, true)[0], "`", "")
	var columns, shown []string
	var sizes []int
	on := "TRUE"
	parts := regexp.MustCompile(`KEY ` + key + ` \(((?:\w+(?:\(\d+\))?,? ?)+)\)`).FindStringSubmatch(definitions)[1]
	for part := range strings.SplitSeq(parts, ",") {
		column, length, cut := strings.Cut(strings.Trim(part, " )"), "(")
		if columns = append(columns, column); !cut {
			on += fmt.Sprintf(" AND a.%s = b.%[1]s", column)
			continue
		}
		size, _ := strconv.Atoi(length)
		on += fmt.Sprintf(" AND a.%s IS NOT NULL AND b.%[1]s IS NOT NULL", column)
		sizes, shown = append(sizes, size), append(shown,
			fmt.Sprintf("COLLATION(a.%s), HEX(LEFT(a.%[1]s, %d)), HEX(LEFT(b.%[1]s, %[2]d))", column, size))
	}
	pairs, err := db.ask(fmt.Sprintf("WITH r AS (%s) SELECT DISTINCT %s FROM r a JOIN r b ON %s",
		rowsOfAndFor(t, table, columns, statement), strings.Join(shown, ", "), on))
	require.NoError(t, err)
	return slices.ContainsFunc(pairs, func(pair string) bool {
		cells, differ := strings.Split(pair, ","), false
		for i, size := range sizes {
			a, _ := hex.DecodeString(cells[3*i+1])
			b, _ := hex.DecodeString(cells[3*i+2])
			if !weighAlike(t, cells[3*i], a[:min(size, len(a))], b[:min(size, len(b))]) {
				return false
			}
			differ = differ || !weighAlike(t, cells[3*i], a, b)
		}
		return differ
	})
}

// rowsOfAndFor selects some columns of a table's rows, of those that a statement lists, and of either after its SET.
func rowsOfAndFor(t *testing.T, table string, columns []string, statement string) string {
	parsed, err := sqlparser.Parse(statement)
	require.NoError(t, err)
	rows := "SELECT " + strings.Join(columns, ", ") + " FROM " + table
	var assignments sqlparser.AssignmentExprs
	switch write := parsed.(type) {
	case *sqlparser.Update:
		assignments = write.Exprs
	case *sqlparser.Insert:
		assignments = sqlparser.AssignmentExprs(write.OnDup)
		for _, row := range write.Rows.(*sqlparser.AliasedValues).Values {
			var values []string
			for _, column := range columns {
				values = append(values, sqlparser.String(row[write.Columns.FindColumn(sqlparser.NewColIdent(column))]))
			}
			rows += " UNION ALL SELECT " + strings.Join(values, ", ")
		}
	}
	assigned := slices.Clone(columns)
	for _, assignment := range assignments {
		if i := slices.Index(columns, assignment.Name.Name.String()); i >= 0 {
			assigned[i] = sqlparser.String(assignment.Expr)
		}
	}
	return fmt.Sprintf("%s UNION ALL SELECT %s FROM (%[1]s) old", rows, strings.Join(assigned, ", "))
}

func weighAlike(t *testing.T, collationName string, a, b []byte) bool {
	collation, err := sql.ParseCollation("", collationName, false)
	require.NoError(t, err)
	if collation == sql.Collation_binary {
		return slices.Equal(a, b)
	}
	weight, left, right := collation.Sorter(), string(a), string(b)
	if collation.PadAttribute() == "PAD SPACE" {
		left, right = strings.TrimRight(left, " "), strings.TrimRight(right, " ")
	}
	return slices.EqualFunc([]rune(left), []rune(right), func(x, y rune) bool { return weight(x) == weight(y) })
}

func TestOnlyRowsThatAreCutAlikeExcuseARefusal(t *testing.T) {
	d := newAtlas(t)
	must(t, d, "CREATE TABLE t (a INT, b TEXT, UNIQUE KEY k (a, b(2)))", "INSERT INTO t VALUES (1, 'éa'), (1, 'x')")
	for statement, due := range map[string]bool{
		"INSERT INTO t (a, b) VALUES (1, 'éb')": true, "REPLACE INTO t (a, b) VALUES (2, 'üa'), (2, 'üb')": true,
		"UPDATE t SET b = 'éb' WHERE b = 'x'": true, "UPDATE t SET b = 'y' WHERE b = 'x'": false,
		"INSERT INTO t (a, b) VALUES (2, 'éb')": false, "INSERT INTO t (a, b) VALUES (1, 'éab')": false,
	} {
		assert.Equal(t, due, hasRowsCutAlike(t, d, "t", "k", statement), statement)
	}
}
