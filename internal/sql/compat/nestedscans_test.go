package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The model here answers a statement by nested scans, and shares nothing with the planner. A value is a small number
// or null, and so is the truth of a condition.
const null = -1

var scannedColumns = []string{"id", "x", "y"}

// scannedRow has a row for each alias. One that is missing is all NULLs.
type scannedRow map[string][]int

func (r scannedRow) and(other scannedRow) scannedRow {
	both := scannedRow{}
	for _, part := range []scannedRow{r, other} {
		for alias, values := range part {
			both[alias] = values
		}
	}
	return both
}

type scannedTerm struct {
	text  string
	value func(scannedRow) int
}

type scannedSource struct {
	text    string
	aliases []string
	rows    func(outer scannedRow) []scannedRow
}

type scanModel struct {
	*rand.Rand
	tables map[string][][]int
	// stored has the table of each alias that stands for one as it is.
	stored  map[string]string
	aliases int
}

func truth(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func spell(value int) string {
	if value == null {
		return "NULL"
	}
	return strconv.Itoa(value)
}

func spellRow(values []int) string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = spell(value)
	}
	return strings.Join(texts, ",")
}

func (m *scanModel) create(t *testing.T, conn compattest.Conn) {
	for _, name := range []string{"a", "b", "c"} {
		definition := "id INT PRIMARY KEY, x INT, y INT"
		for _, key := range []string{"x", "y", "x, y", "y, id"} {
			if m.IntN(3) == 0 {
				definition += ", KEY (" + key + ")"
			}
		}
		conn.Must(t, fmt.Sprintf("CREATE TABLE %s (%s)", name, definition))
		for _, id := range m.Perm(7)[:m.IntN(7)] {
			row := []int{id, m.IntN(5) - 1, m.IntN(5) - 1}
			m.tables[name] = append(m.tables[name], row)
			conn.Must(t, fmt.Sprintf("INSERT INTO %s VALUES (%s)", name, spellRow(row)))
		}
	}
}

func columnOf(alias string, i int) scannedTerm {
	return scannedTerm{alias + "." + scannedColumns[i], func(row scannedRow) int {
		if row[alias] == nil {
			return null
		}
		return row[alias][i]
	}}
}

func (m *scanModel) column(aliases []string) scannedTerm {
	return columnOf(aliases[m.IntN(len(aliases))], m.IntN(len(scannedColumns)))
}

func (m *scanModel) operand(aliases []string) scannedTerm {
	column, n := m.column(aliases), m.IntN(4)
	switch m.IntN(8) {
	case 0, 1:
		return scannedTerm{spell(n), func(scannedRow) int { return n }}
	case 2:
		return scannedTerm{fmt.Sprintf("COALESCE(%s, %d)", column.text, n), func(row scannedRow) int {
			if value := column.value(row); value != null {
				return value
			}
			return n
		}}
	}
	return column
}

func compared(a scannedTerm, operator string, b scannedTerm) scannedTerm {
	return scannedTerm{fmt.Sprintf("%s %s %s", a.text, operator, b.text), func(row scannedRow) int {
		x, y := a.value(row), b.value(row)
		if operator != "<=>" && (x == null || y == null) {
			return null
		}
		return truth(map[string]bool{"=": x == y, "<=>": x == y, "<>": x != y, "<=": x <= y, ">": x > y}[operator])
	}}
}

func negated(a scannedTerm) scannedTerm {
	return scannedTerm{"NOT (" + a.text + ")", func(row scannedRow) int {
		return map[int]int{null: null, 0: 1, 1: 0}[a.value(row)]
	}}
}

func connected(a scannedTerm, word string, b scannedTerm) scannedTerm {
	decisive := truth(word == "OR")
	return scannedTerm{fmt.Sprintf("(%s %s %s)", a.text, word, b.text), func(row scannedRow) int {
		x, y := a.value(row), b.value(row)
		if x == decisive || y == decisive {
			return decisive
		}
		return min(x, y)
	}}
}

// condition mostly compares a column of the left aliases with one of the right.
func (m *scanModel) condition(left, right []string, depth int) scannedTerm {
	all := slices.Concat(left, right)
	a, b, c := m.column(left), m.operand(right), m.operand(all)
	switch kind := m.IntN(12 + 8*min(depth, 1)); kind {
	case 0:
		return compared(m.operand(all), []string{"<>", "<=", ">", "="}[m.IntN(4)], c)
	case 1:
		return compared(a, "<=>", b)
	case 2:
		return scannedTerm{a.text + " IS NULL", func(row scannedRow) int { return truth(a.value(row) == null) }}
	case 3:
		between := connected(compared(b, "<=", a), "AND", compared(a, "<=", c))
		return scannedTerm{fmt.Sprintf("%s BETWEEN %s AND %s", a.text, b.text, c.text), between.value}
	case 4:
		in := connected(compared(a, "=", b), "OR", compared(a, "=", c))
		return scannedTerm{fmt.Sprintf("%s IN (%s, %s)", a.text, b.text, c.text), in.value}
	case 12, 13, 14, 15, 16:
		word := []string{"AND", "OR"}[truth(kind > 14)]
		return connected(m.condition(left, right, depth-1), word, m.condition(all, right, depth-1))
	case 17:
		return negated(m.condition(left, right, depth-1))
	case 18, 19:
		inner := m.filtered(m.source(1+m.IntN(2)), all, depth-1)
		exists := scannedTerm{"EXISTS (SELECT 1 FROM " + inner.text + ")", func(row scannedRow) int {
			return truth(len(inner.rows(row)) > 0)
		}}
		return []scannedTerm{exists, negated(exists)}[kind-18]
	}
	return compared(a, "=", b)
}

func (m *scanModel) filtered(from scannedSource, outer []string, depth int) scannedSource {
	where := m.condition(from.aliases, slices.Concat(outer, from.aliases), depth)
	return scannedSource{from.text + " WHERE " + where.text, from.aliases, func(outer scannedRow) []scannedRow {
		return slices.DeleteFunc(from.rows(outer), func(row scannedRow) bool { return where.value(row) != 1 })
	}}
}

func (m *scanModel) table() scannedSource {
	m.aliases++
	alias, name := fmt.Sprintf("t%d", m.aliases), string(rune('a'+m.IntN(3)))
	text, rows := name, func() [][]int { return m.tables[name] }
	switch m.IntN(10) {
	case 0:
		text = "(SELECT * FROM " + name + ")"
	case 1:
		text, rows = "(SELECT * FROM "+name+" ORDER BY id DESC LIMIT 3)", func() [][]int {
			sorted := slices.SortedFunc(slices.Values(m.tables[name]), func(a, b []int) int { return b[0] - a[0] })
			return sorted[:min(3, len(sorted))]
		}
	case 2:
		from := m.filtered(m.source(1+m.IntN(2)), nil, 0)
		id, x, y := m.column(from.aliases), m.operand(from.aliases), m.column(from.aliases)
		text = fmt.Sprintf("(SELECT %s AS id, %s AS x, %s AS y FROM %s)", id.text, x.text, y.text, from.text)
		rows = func() (rows [][]int) {
			for _, row := range from.rows(nil) {
				rows = append(rows, []int{id.value(row), x.value(row), y.value(row)})
			}
			return rows
		}
	default:
		m.stored[alias] = name
	}
	return scannedSource{text + " " + alias, []string{alias}, func(outer scannedRow) (all []scannedRow) {
		for _, values := range rows() {
			all = append(all, outer.and(scannedRow{alias: values}))
		}
		return all
	}}
}

func (m *scanModel) source(tables int) scannedSource {
	if tables == 1 {
		return m.table()
	}
	onRight := 1 + m.IntN(tables-1)*m.IntN(2)
	left, right := m.source(tables-onRight), m.source(onRight)
	if onRight > 1 {
		right.text = "(" + right.text + ")"
	}
	kind, on := []string{"JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"}[m.IntN(5)],
		m.condition(left.aliases, right.aliases, m.IntN(3))
	if m.IntN(8) == 0 {
		on = scannedTerm{"TRUE", func(scannedRow) int { return 1 }}
	}
	text := fmt.Sprintf("%s %s %s ON %s", left.text, kind, right.text, on.text)
	if kind == "RIGHT JOIN" {
		left, right = right, left
	}
	return scannedSource{text, slices.Concat(left.aliases, right.aliases), func(outer scannedRow) (all []scannedRow) {
		rights := right.rows(outer)
		for _, row := range left.rows(outer) {
			before := len(all)
			for _, other := range rights {
				if both := row.and(other); on.value(both) == 1 {
					all = append(all, both)
				}
			}
			if len(all) == before && kind != "JOIN" {
				all = append(all, row)
			}
		}
		return all
	}}
}

func sortedAnswer(rows [][]int) string {
	slices.SortFunc(rows, slices.Compare)
	texts := make([]string, len(rows))
	for i, row := range rows {
		texts[i] = spellRow(row)
	}
	return strings.Join(texts, "; ")
}

func (m *scanModel) checkSelect(t *testing.T, conn compattest.Conn, from scannedSource) {
	results := []scannedTerm{m.column(from.aliases), m.column(from.aliases), m.column(from.aliases)}
	results = results[:1+m.IntN(3)]
	var rows [][]int
	var list []string
	for _, row := range from.rows(nil) {
		var values []int
		for _, result := range results {
			values = append(values, result.value(row))
		}
		rows = append(rows, values)
	}
	for _, result := range results {
		list = append(list, result.text)
	}
	query := fmt.Sprintf("SELECT %[1]s FROM %[2]s ORDER BY %[1]s", strings.Join(list, ", "), from.text)
	require.Equal(t, sortedAnswer(rows), conn.Ask(query), query)
}

func (m *scanModel) checkWrite(t *testing.T, conn compattest.Conn, from, filtered scannedSource) {
	target := from.aliases[m.IntN(len(from.aliases))]
	name, deletes := m.stored[target], m.IntN(2) == 0
	if name == "" {
		return
	}
	statement := fmt.Sprintf("UPDATE %s SET %s.y = 9%s", from.text, target, filtered.text[len(from.text):])
	if deletes {
		statement = fmt.Sprintf("DELETE %s FROM %s", target, filtered.text)
	}
	var want [][]int
	found := filtered.rows(nil)
	for _, row := range m.tables[name] {
		if !slices.ContainsFunc(found, func(r scannedRow) bool { return slices.Equal(r[target], row) }) {
			want = append(want, row)
		} else if !deletes {
			want = append(want, []int{row[0], row[1], 9})
		}
	}
	conn.Must(t, "BEGIN", statement)
	require.Equal(t, sortedAnswer(want), conn.Ask("SELECT * FROM "+name+" ORDER BY id"), statement)
	conn.Must(t, "ROLLBACK")
}

func TestEveryPlanAnswersAsNestedScansDo(t *testing.T) {
	server := compattest.Ours(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			conn := server.Fresh(t)
			defer conn.Close()
			m := &scanModel{
				Rand: rand.New(rand.NewPCG(seed, 0)), tables: map[string][][]int{}, stored: map[string]string{},
			}
			m.create(t, conn)
			for range 40 {
				from := m.source(1 + m.IntN(4))
				filtered := m.filtered(from, nil, m.IntN(3))
				m.checkSelect(t, conn, from)
				m.checkSelect(t, conn, filtered)
				m.checkWrite(t, conn, from, filtered)
			}
		})
	}
}
