package enginetest

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// generations makes Dolt write large values in either of its ways.
var generations = map[string]string{
	"adaptive": "DOLT_USE_ADAPTIVE_ENCODING=true", "addresses": "DOLT_USE_ADAPTIVE_ENCODING=false",
}

func (s scenario) show() string { return "SHOW CREATE TABLE " + s.table }

// checkBesideVirtual finds a check that Dolt leaves out of SHOW CREATE TABLE, since the table has a virtual column.
var checkBesideVirtual = regexp.MustCompile(`(\* 2\)\),.*),\\n  CONSTRAINT \S+ CHECK \(\(.n. < 1000\)\)`)

// keyBesideVirtual finds a primary key that Dolt shows in the order of the columns, for the same reason.
var keyBesideVirtual = regexp.MustCompile(`^(.*\* 2\)\),.*PRIMARY KEY \()([^)]*)(.*)`)

// misshownDefault finds a default that Dolt shows in a form which cannot be loaded again.
var misshownDefault = regexp.MustCompile(`(enum|set|varbinary)\([^)]*\) DEFAULT '[^']*'`)

var doltsDefaults = strings.NewReplacer(
	"DEFAULT 'poi'", "DEFAULT '1'", "DEFAULT 'road'", "DEFAULT '2'", "DEFAULT 'area'", "DEFAULT '3'",
	"DEFAULT 'foot'", "DEFAULT '1'", "DEFAULT 'bike'", "DEFAULT '2'", "DEFAULT 'foot,car'", "DEFAULT '5'",
	"DEFAULT 'foot,bike,car'", "DEFAULT '7'", "varbinary(20) DEFAULT ''", "varbinary(20) DEFAULT 0x",
)

// asDoltShows gives an answer without such a check, and with such a key and such defaults. The tests of package compat
// cover those.
func asDoltShows(lines []string) []string {
	for i := range lines {
		lines[i] = checkBesideVirtual.ReplaceAllString(lines[i], "$1")
		lines[i] = misshownDefault.ReplaceAllStringFunc(lines[i], doltsDefaults.Replace)
		if parts := keyBesideVirtual.FindStringSubmatch(lines[i]); parts != nil {
			key := strings.Split(parts[2], ",")
			place := func(column string) int { return strings.Index(parts[1], column) }
			slices.SortFunc(key, func(a, b string) int { return place(a) - place(b) })
			lines[i] = parts[1] + strings.Join(key, ",") + parts[3]
		}
	}
	return lines
}

// comparable leaves IN to withIn, as there Dolt's scan disagrees with its own = operator.
func (s scenario) comparable() []query {
	queries := []query{{indexed: s.show(), scanned: s.show()}}
	for _, q := range s.queries {
		if !strings.Contains(q.indexed, " IN (") {
			queries = append(queries, q)
		}
	}
	return queries
}

// withIn has the rest, each with a scan that says the same with = or EXISTS, which Dolt gets right.
func (s scenario) withIn() (queries []query) {
	for _, q := range s.queries {
		if strings.Contains(q.indexed, " IN (") {
			q.scanned = s.withoutIn.Replace(q.scanned)
			queries = append(queries, q)
		}
	}
	return queries
}

// tooFine finds a comparison of a DECIMAL(12,3) with a value of more digits, which Dolt rounds.
var tooFine = regexp.MustCompile(`(c\d+)( (?:[=<>]+|BETWEEN|BETWEEN \S+ AND) -?\d+\.\d{4}\b)`)

// unrounded says the same in a way that Dolt gets right.
func unrounded(text string) string {
	return tooFine.ReplaceAllString(text, "CAST($1 AS DECIMAL(40,10))$2")
}

// soundInDolt is false where Dolt's own indexes go wrong: without a primary key, beside a unique key or on a prefix.
func (s scenario) soundInDolt(dolt asker) bool {
	schema := answer(dolt, s.show(), true)[0]
	return strings.Contains(schema, "PRIMARY KEY") ||
		!strings.Contains(schema, "UNIQUE") && !strings.Contains(schema, "`(")
}

var padding, ignoringNUL = regexp.MustCompile(`general_ci|swedish_ci`), regexp.MustCompile(`0900_ai_ci`)

// inOneOrder leaves no two texts whose order depends on whether case and accents count before the letters that follow.
var inOneOrder = strings.NewReplacer("'A'", "'B'", "'á'", "'é'", "'ábc'", "'ébc'", "'aB '", "'aC'", "'aB'", "'aC'",
	"'Zürich'", "'Zürs'", `'a\0b'`, "'a-b'")

// unpadded takes out the texts that some collations compare otherwise than Dolt, which weighs every character.
func (s scenario) unpadded(text string) string {
	all := slices.Concat(s.statements, s.branches[0], s.branches[1])
	if slices.ContainsFunc(all, func(statement string) bool { return strings.Contains(statement, "0900_as_cs") }) {
		text = inOneOrder.Replace(text)
	}
	switch {
	case slices.ContainsFunc(all, padding.MatchString):
		return strings.NewReplacer("'aB '", "'aB'", `'a\0b'`, "'a-b'").Replace(text)
	case slices.ContainsFunc(all, ignoringNUL.MatchString):
		return strings.ReplaceAll(text, `'a\0b'`, "'a-b'")
	}
	return text
}

// replay runs statements on Dolt and on ours, which must accept and refuse the same ones.
// It gives up if Dolt panics, as that does on a duplicate key in some tables with virtual columns.
func (s scenario) replay(t *testing.T, statements []string, dolt asker, ours ...asker) (finished bool) {
	for _, statement := range statements {
		statement = unrounded(statement)
		if len(ours) > 0 {
			statement = s.unpadded(statement)
		}
		answers, overPrefix := make([]error, len(ours)), 0
		for i, db := range ours {
			if _, answers[i] = db.ask(statement); isOverPrefix(t, db, statement, answers[i]) {
				overPrefix++
			}
		}
		if len(ours) > 0 && overPrefix == len(ours) {
			continue
		}
		_, want := dolt.ask(statement)
		if errors.Is(want, mysql.ErrInvalidConn) {
			t.Logf("leaving out %s: Dolt dropped the connection", s.table)
			must(t, dolt, "USE atlas")
			return false
		}
		for _, got := range answers {
			if (want == nil) != (got == nil) {
				require.Failf(t, "only one refused", "%s\n%s\nDolt: %v\nours: %v", answer(dolt, s.show(), true),
					statement, want, got)
			}
		}
	}
	return true
}

func TestTablesAgainstDolt(t *testing.T) {
	for generation, env := range generations {
		t.Run(generation, func(t *testing.T) {
			program := dolttest.NewDolt(t)
			dolt, ours := serveDolt(t, program.In("server").With(env)), newAtlas(t)
			must(t, dolt, "CREATE DATABASE atlas", "USE atlas")
			var scenarios []scenario
			for seed := range *seeds {
				if s := generate(seed); s.replay(t, s.statements, dolt, ours) {
					scenarios = append(scenarios, s)
				}
			}
			imported := load(t, push(t, dolt))
			scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool {
				if generation == "adaptive" && s.soundInDolt(dolt) {
					assert.Equal(t, trees(t, imported, s.table), trees(t, ours, s.table), "%s",
						answer(dolt, s.show(), true))
				}
				schema := answer(dolt, s.show(), true)[0]
				readOnly := generation == "addresses" && strings.Contains(schema, " json") &&
					!strings.Contains(schema, "PRIMARY KEY")
				return readOnly || !s.replay(t, s.branches[1], dolt, ours, imported)
			})
			require.Greater(t, len(scenarios), int(*seeds)*3/4)
			// In turn Dolt reads, and then changes, what we wrote.
			source := map[string]*database{"adaptive": ours, "addresses": imported}[generation]
			exported := serveDolt(t, export(t, source, program.In("export")))
			must(t, exported, "USE atlas")
			for _, s := range scenarios {
				schema, sound := answer(dolt, s.show(), true)[0], s.soundInDolt(dolt)
				for _, q := range slices.Concat(s.comparable(), s.withIn()) {
					q.scanned, q.indexed = s.unpadded(unrounded(q.scanned)), s.unpadded(q.indexed)
					want, about := answer(dolt, q.scanned, q.ordered), schema+"\n"+q.indexed
					assert.Equal(t, want, asDoltShows(answer(ours, q.indexed, q.ordered)), "written by us: %s", about)
					assert.Equal(t, want, asDoltShows(answer(imported, q.indexed, q.ordered)),
						"written by Dolt: %s", about)
					if strings.Contains(q.indexed, " JOIN ") {
						// Dolt's joins through indexes lose rows in its own tables too
						continue
					}
					assert.Equal(t, want, answer(exported, q.scanned, q.ordered), "scanned by Dolt: %s", about)
					if sound && !tooFine.MatchString(q.indexed) && !strings.Contains(schema, "`(") &&
						!strings.ContainsAny(q.indexed, "<>") && !strings.Contains(q.indexed, " IN (") {
						// For other queries, Dolt's answer depends on its plan.
						assert.Equal(t, want, answer(exported, q.indexed, q.ordered), "searched by Dolt: %s", about)
					}
				}
				all := s.queries[0].indexed
				if s.replay(t, s.branches[0], dolt, exported) {
					assert.Equal(t, answer(dolt, all, false), answer(exported, all, false), "changed by Dolt: %s", all)
				}
			}
		})
	}
}

func (s scenario) keyIgnoresCase() bool {
	key := regexp.MustCompile(`PRIMARY KEY \((.*?)\)`).FindStringSubmatch(s.statements[0])[1]
	return regexp.MustCompile(`\b(` + strings.ReplaceAll(key, ", ", "|") + `) [^,]*_ci\b`).MatchString(s.statements[0])
}

// Some tables are left out: without a primary key Dolt's merge finds NULLs in the wrong column, and under a
// case-insensitive collation it loses a change that is only to the case or accents of a key.
func TestMergesAgainstDolt(t *testing.T) {
	dolt := serveDolt(t, dolttest.NewDolt(t))
	merged, refused := 0, 0
	for seed := range *seeds {
		s, ours := generate(seed), newAtlas(t)
		must(t, dolt, "DROP DATABASE IF EXISTS atlas", "CREATE DATABASE atlas", "USE atlas",
			"SET @@dolt_transaction_commit = 1")
		history := slices.Concat(s.statements,
			[]string{"CALL dolt_checkout('-b', 'side')"}, s.branches[seed%2], []string{"CALL dolt_checkout('main')"},
			s.branches[1-seed%2])
		if !strings.Contains(s.statements[0], "PRIMARY KEY") || s.keyIgnoresCase() ||
			!s.replay(t, history, dolt, ours) {
			continue
		}
		_, doltRefusal := dolt.ask("CALL dolt_merge('side')")
		_, refusal := ours.ask("CALL dolt_merge('side')")
		_, _ = dolt.ask("CALL dolt_merge('--abort')")
		about := fmt.Sprintf("%s\n%.300q\nDolt: %v\nours: %v", answer(dolt, s.show(), true), s.branches,
			doltRefusal, refusal)
		switch {
		case refusal != nil:
			refused++
			assert.Error(t, doltRefusal, about)
		case doltRefusal != nil: // it also refuses a table with two indexes on the same columns
			assert.ErrorContains(t, doltRefusal, "schema conflicts", about)
		default:
			merged++
			for _, q := range slices.Concat(s.comparable(), s.withIn()) {
				assert.Equal(t, answer(dolt, q.scanned, q.ordered), asDoltShows(answer(ours, q.indexed, q.ordered)),
					"%s\n%s", about, q.indexed)
			}
		}
	}
	t.Logf("%d merged, %d refused", merged, refused)
	require.Positive(t, min(merged, refused))
}
