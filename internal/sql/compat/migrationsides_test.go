package compat_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// speltTable is a version of a table whose values spell their columns.
type speltTable struct {
	name    string
	columns speltColumns
	// rows has the values by id, and then by meaning. It has no NULLs.
	rows map[string]map[int]string
}

func (s speltTable) has(meaning int) bool { return s.columns.nameOf(meaning) != "" }

// speltBranch migrates and edits the table on one branch.
type speltBranch struct {
	migrator
	table string
	// digit ends the values that it writes, and is the id of its new row.
	digit int
}

func (b *speltBranch) say(format string, args ...any) {
	b.story = append(b.story, fmt.Sprintf(format, args...))
}

// write seldom touches a row that other branches do.
func (b *speltBranch) write(id int) {
	value := func(c speltColumn) string { return strconv.Itoa(c.meaning*100 + 10 + b.digit) }
	switch c := b.columns[b.IntN(len(b.columns))]; b.IntN(8) {
	case 0:
		b.say("DELETE FROM %s WHERE id = %d", b.table, 1+b.IntN(4))
	case 1:
		b.say("UPDATE %s SET %s = %s WHERE id = %d", b.table, c.name, value(c), 1+b.IntN(4))
	case 2, 3, 4:
		b.say("UPDATE %s SET %s = %s WHERE id = %d", b.table, c.name, value(c), b.digit-4)
	default:
		b.say("INSERT INTO %s (id, %s) VALUES (%d, %s)", b.table, b.columns.names(), id, b.columns.join(value))
	}
}

// extend makes a change that leaves each column what it is. No migration may follow it.
func (b *speltBranch) extend(kind int, c speltColumn) {
	switch kind {
	case 0:
		b.say("ALTER TABLE t MODIFY %s BIGINT FIRST", c.name)
	case 1:
		b.say("ALTER TABLE t ADD KEY (%s)", c.name)
	case 2:
		b.say("ALTER TABLE t ADD CHECK (%s > %d)", c.name, b.digit)
	case 3, 4:
		b.meanings++
		name := fmt.Sprint("n", b.meanings)
		b.columns = append(b.columns, speltColumn{b.meanings, name})
		b.say("ALTER TABLE t ADD %s INT NOT NULL DEFAULT %d00", name, b.meanings)
		if kind == 4 {
			b.say("ALTER TABLE t ALTER %s DROP DEFAULT", name)
		}
	}
}

// speltHistory has main and side, which may begin with the same migrations, and older, which only writes.
type speltHistory struct {
	*testing.T
	*rand.Rand
	conn  compattest.Conn
	story []string
}

func (h *speltHistory) run(b *speltBranch) speltTable {
	h.story = append(h.story, b.story...)
	h.conn.Must(h.T, b.story...)
	b.story = nil
	return h.read(b.table, b.columns)
}

// read requires that each value is in its own column.
func (h *speltHistory) read(name string, columns speltColumns) speltTable {
	table := speltTable{name, slices.Clone(columns), map[string]map[int]string{}}
	answer := h.conn.Ask("SELECT id, " + columns.names() + " FROM " + name)
	require.NotContains(h, answer, "error", h.told())
	for row := range strings.FieldsSeq(strings.ReplaceAll(answer, ";", "")) {
		values := strings.Split(row, ",")
		table.rows[values[0]] = map[int]string{}
		for i, c := range columns {
			if values[1+i] != "NULL" {
				table.rows[values[0]][c.meaning] = values[1+i]
			}
		}
	}
	return table
}

func (h *speltHistory) told() string { return strings.Join(h.story, ";\n") }

func (h *speltHistory) fork(from *speltBranch, name string, digit int, shared uint64) (*speltBranch, speltTable) {
	b := &speltBranch{table: "t", digit: digit, migrator: migrator{
		Rand: h.Rand, key: from.key, branch: name, columns: slices.Clone(from.columns), meanings: from.meanings,
	}}
	b.say("CALL dolt_checkout('-b', '%s', 'main')", name)
	b.say("CREATE TABLE %s (id INT)", name) // or equal steps could be the very same commits
	b.write(10 + digit)
	if shared > 0 {
		b.Rand = rand.New(rand.NewPCG(shared, 0))
		for range b.IntN(3) {
			b.migrate()
		}
		b.Rand, b.meanings = h.Rand, b.meanings+10*digit
		for range b.IntN(3) {
			b.migrate()
		}
		count := len(b.columns)
		for _, kind := range b.Perm(5)[:b.IntN(3)] {
			b.extend(kind, b.columns[b.IntN(count)])
		}
		if b.IntN(5) == 0 {
			b.say("RENAME TABLE t TO u")
			b.table = "u"
		}
	}
	b.write(20 + digit)
	return b, h.run(b)
}

// mergedSpelt gives what a merge must give, if it may succeed. It knows nothing of the history but the meanings.
func mergedSpelt(base, ours, theirs speltTable) (want speltTable, ok bool) {
	want.name, _ = pickChanged(base.name, ours.name, theirs.name, equalTexts)
	want.rows = map[string]map[int]string{}
	for _, c := range slices.Concat(ours.columns, theirs.columns) {
		was, our, their := base.columns.nameOf(c.meaning), ours.columns.nameOf(c.meaning), theirs.columns.nameOf(c.meaning)
		if was != "" && (our == "" || their == "") || want.has(c.meaning) {
			continue
		} else if c.name, ok = pickChanged(was, our, their, equalTexts); !ok {
			return want, false
		}
		want.columns = append(want.columns, c)
	}
	for id := range 30 {
		key := strconv.Itoa(id)
		was, our, their := base.rows[key], ours.rows[key], theirs.rows[key]
		if our == nil && their == nil {
			continue
		}
		row, isDeleted := map[int]string{}, was != nil && (our == nil || their == nil)
		for _, c := range slices.Concat(ours.columns, theirs.columns) {
			m, start := c.meaning, was[c.meaning]
			if !base.has(m) && strings.HasPrefix(c.name, "n") {
				start = strconv.Itoa(m * 100)
			}
			valueOn := func(side speltTable) string {
				if side.rows[key] == nil || !side.has(m) {
					return start
				}
				return side.rows[key][m]
			}
			value, agree := pickChanged(start, valueOn(ours), valueOn(theirs), equalTexts)
			if !agree || was != nil && value != start && (isDeleted || !want.has(m)) {
				return want, false
			} else if value != "" && want.has(m) {
				row[m] = value
			}
		}
		if !isDeleted {
			want.rows[key] = row
		}
	}
	return want, true
}

// joinNamesakes gives the meaning of ours to a new column of theirs with its name, since the two are one.
func joinNamesakes(base, ours, theirs speltTable) (joined bool) {
	for i, their := range theirs.columns {
		for _, our := range ours.columns {
			if our.name != their.name || our.meaning == their.meaning || base.has(our.meaning) || base.has(their.meaning) {
				continue
			}
			theirs.columns[i].meaning, joined = our.meaning, true
			for _, row := range theirs.rows {
				if value, found := row[their.meaning]; found {
					row[our.meaning] = value
				}
				delete(row, their.meaning)
			}
		}
	}
	return joined
}

var offeredPairing = regexp.MustCompile(`'--column=\w+\.(\w+)=(\w*)'`)

// trueFlags picks, of the flags that a clash offers, those that are true of the side which has done more to the column.
func trueFlags(clash string, base, ours, theirs speltTable) map[string]string {
	flags := map[string]string{}
	for _, offer := range offeredPairing.FindAllStringSubmatch(clash, -1) {
		for _, c := range base.columns {
			name, agree := pickChanged(c.name, ours.columns.nameOf(c.meaning), theirs.columns.nameOf(c.meaning), equalTexts)
			if c.name == offer[1] && name == offer[2] && agree {
				flags[c.name] = offer[0]
			}
		}
	}
	return flags
}

// merge runs one on the present branch. It may be refused, but must otherwise lose, move and invent no value.
func (h *speltHistory) merge(call string, base, ours, theirs speltTable, tally map[string]int) (_ speltTable, merged bool) {
	outcome, flags := "merged", map[string]string{}
	for known := -1; known < len(flags); outcome = "stated" {
		known = len(flags)
		statement := "CALL " + strings.Join(append([]string{call}, slices.Sorted(maps.Values(flags))...), ", ") + ")"
		answer := h.conn.Ask(statement)
		if h.story = append(h.story, statement+" -- "+answer); strings.HasPrefix(answer, "error") {
			require.Regexp(h, "merge refused|--column", answer, h.told())
			maps.Copy(flags, trueFlags(answer, base, ours, theirs))
			continue
		}
		want, ok := mergedSpelt(base, ours, theirs)
		require.True(h, ok, "it met no clash:\n%s", h.told())
		require.Equal(h, want.rows, h.read(want.name, want.columns).rows, h.told())
		require.Equal(h, strconv.Itoa(1+len(want.columns)), h.conn.Ask("SELECT COUNT(*) FROM information_schema.columns "+
			"WHERE table_schema = DATABASE() AND table_name = '"+want.name+"'"), h.told())
		tally[outcome]++
		return want, true
	}
	tally["refused"]++
	return speltTable{}, false
}

func TestNoValueIsLostOrMisplacedWhenBothSidesMigrate(t *testing.T) {
	server, seeds := compattest.Ours(t), 100**mergeSeeds
	first, second := map[string]int{}, map[string]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &speltHistory{T: t, Rand: rand.New(rand.NewPCG(seed, 4)), conn: server.Fresh(t)}
			defer h.conn.Close()
			main := &speltBranch{table: "t", migrator: migrator{Rand: h.Rand, branch: "main", meanings: 3}}
			main.key, main.columns = []string{"PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"}[h.IntN(3)], speltColumns{{1, "a"}, {2, "b"}, {3, "c"}}
			main.story = steps(main.create("t"), "INSERT INTO t VALUES (1, 101, 201, 301), (2, 102, 202, 302), (3, 103, 203, 303), (4, NULL, NULL, NULL)")
			for range h.IntN(2) {
				main.migrate()
			}
			base := h.run(main)
			_, older := h.fork(main, "older", 5, 0)
			_, theirs := h.fork(main, "theirs", 6, 1+seed)
			_, ours := h.fork(main, "ours", 7, 1+seed)
			joined := joinNamesakes(base, ours, theirs)
			call := []string{"dolt_merge('theirs'", "dolt_merge('theirs', '--squash'", "dolt_cherry_pick('main..theirs'"}[h.IntN(3)]
			if both, merged := h.merge(call, base, ours, theirs, first); merged && !joined { // older gets them at second hand
				if h.IntN(2) == 0 {
					h.merge("dolt_merge('older'", base, both, older, second)
				} else {
					h.story = append(h.story, "CALL dolt_checkout('older')")
					h.conn.Must(t, h.story[len(h.story)-1])
					h.merge("dolt_merge('ours'", base, older, both, second)
				}
			}
		})
	}
	t.Log("both sides:", first, "and then an older branch:", second)
	if !t.Failed() && first["merged"]+first["stated"]+first["refused"] == int(seeds) {
		assert.Greater(t, first["merged"], int(seeds/5))
		assert.Positive(t, cmp.Or(first["stated"], second["stated"]))
	}
}
