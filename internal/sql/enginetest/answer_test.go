package enginetest

import (
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 40, "how many generated tables to try")

// asker gives each row of an answer as one line of text.
type asker interface {
	ask(query string) ([]string, error)
}

func (d *database) ask(query string) (lines []string, err error) {
	err = run(d.session, query, nil, func(ctx *sql.Context, schema sql.Schema, iter sql.RowIter) error {
		rows, err := sql.RowIterToRows(ctx, unclosed{iter})
		if err != nil || types.IsOkResultSchema(schema) {
			return err
		}
		for _, row := range rows {
			cells := make([][]byte, len(row))
			for i, value := range row {
				text, err := schema[i].Type.SQL(ctx, nil, value)
				if err != nil {
					return err
				}
				if !text.IsNull() {
					cells[i] = append([]byte{}, text.Raw()...)
				}
			}
			lines = append(lines, line(cells))
		}
		return nil
	})
	return lines, err
}

func line(cells [][]byte) string {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		quoted := fmt.Sprintf("%q", cell)
		switch {
		case cell == nil:
			texts[i] = "NULL"
		case len(cell) > 200 && !strings.HasPrefix(string(cell), "CREATE"):
			texts[i] = fmt.Sprintf("%.20s...%08x", quoted[1:], crc32.ChecksumIEEE(cell))
		default:
			texts[i] = quoted[1 : len(quoted)-1]
		}
	}
	return strings.Join(texts, ",")
}

func must(t testing.TB, db asker, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.ask(statement)
		require.NoError(t, err, "%.300s", statement)
	}
}

// answer sorts the rows unless their order is part of the answer.
func answer(db asker, query string, ordered bool) []string {
	lines, err := db.ask(query)
	if err != nil {
		return []string{"error: " + err.Error()}
	}
	if !ordered {
		slices.Sort(lines)
	}
	return lines
}

func newAtlas(t testing.TB) *database {
	d := newDatabase(t)
	must(t, d, "CREATE DATABASE atlas", "USE atlas")
	return d
}

// Every other table is written in one transaction and read before its commit, while its edits are still pending.
func TestIndexesAnswerAsScansDo(t *testing.T) {
	found := 0
	for seed := range *seeds {
		s, d := generate(seed), newAtlas(t)
		must(t, d, s.statements[0])
		if seed%2 == 0 {
			must(t, d, "SET autocommit = 0")
		}
		for _, statement := range slices.Concat(s.statements[1:], s.branches[1]) {
			if _, err := d.ask(statement); err != nil && !isOverPrefix(t, d, statement, err) {
				require.Regexp(t, "duplicate (primary|unique) key", err.Error(), "%s\n%s", s.statements[0], statement)
			}
		}
		for _, q := range s.queries {
			want := answer(d, q.scanned, q.ordered)
			assert.Equal(t, want, answer(d, q.indexed, q.ordered), "%s\n%s",
				answer(d, "SHOW CREATE TABLE "+s.table, true), q.indexed)
			found += len(want)
		}
	}
	require.Greater(t, found, 100*int(*seeds), "the queries found too little to prove anything")
}
