package enginetest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sample is a column, and values that lie at the edges of its type or of what it can be converted to.
type sample struct {
	name, typ string
	values    []string
}

var samples = []sample{
	{"i", "INT", []string{"0", "1", "-1", "2", "3", "-3", "17", "255", "2147483647", "-2147483648", "NULL"}},
	{"ti", "TINYINT", []string{"0", "1", "2", "-2", "5", "127", "-128"}},
	{"bi", "BIGINT", []string{"0", "7", "-7", "9007199254740993", "9223372036854775807", "-9223372036854775808"}},
	{"u", "BIGINT UNSIGNED", []string{"0", "2", "15", "9223372036854775808", "18446744073709551615"}},
	{"de", "DECIMAL(12,3)", []string{"0", "1.5", "2.5", "-2.5", "-0.001", "10", "123456789.125", "0.333", "NULL"}},
	{"do", "DOUBLE", []string{"0", "0.5", "2.5", "-1.5", "3", "0.1", "1e15", "1.25e22", "-1e-7", "1234567.891"}},
	{"f", "FLOAT", []string{"0", "0.1", "2.5", "-3.75", "100"}},
	{"s", "VARCHAR(30)", []string{
		"''", "'a'", "'abc'", "'Hello, World'", "'héllo wörld'", "'  pad  '", "'12'", "'-3.7'", "'2x'", "' 4'", "'1e2'",
		"'a,b,,c'", "'日本語'", "'b'", "'l'", "'it''s'", "NULL",
	}},
	{"ci", "VARCHAR(30) COLLATE utf8mb4_0900_ai_ci", []string{"'A'", "'ABC'", "'Héllo'", "'b'", "'3'", "'L'", "''"}},
	{"c", "CHAR(5)", []string{"'a'", "'ab  '", "''", "'10'", "'é'"}},
	{"tx", "TEXT", []string{"'abc'", "'7'", "''", "'ünï'", "'2.50'", "CONCAT('1', REPEAT(' ab', 3000))"}},
	{"bl", "BLOB", []string{"'abc'", "'42'", "''", "'é'", "CONCAT('2', REPEAT('xy', 4000))"}},
	{"vb", "VARBINARY(30)", []string{"'abc'", "'5'", "'Aé'", "''"}},
	{"e", "ENUM('b','a','10','abc')", []string{"'a'", "'b'", "'10'", "'abc'"}},
	{"st", "SET('c','a','b')", []string{"''", "'a'", "'a,c'", "'b'"}},
	{"bt", "BIT(8)", []string{"65", "49", "1"}},
	{"y", "YEAR", []string{"2024", "1999"}},
	{"d", "DATE", []string{"'2024-02-29'", "'1999-12-31'"}},
	{"dt", "DATETIME", []string{"'2024-02-29 10:20:30'", "'2001-01-01 00:00:00'"}},
	{"tm", "TIME", []string{"'10:00:01'", "'-01:02:03'", "'00:00:05'"}},
}

const sampleRows = 24

func sampleTable() []string {
	random := rand.New(rand.NewPCG(1, 1))
	columns, rows := []string{"id INT PRIMARY KEY"}, make([]string, sampleRows)
	for _, s := range samples {
		columns = append(columns, "`"+s.name+"` "+s.typ)
		order := random.Perm(sampleRows)
		for i := range rows {
			rows[i] += ", " + s.values[order[i]%len(s.values)]
		}
	}
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d%s)", i, rows[i])
	}
	return []string{
		"CREATE TABLE v (" + strings.Join(columns, ", ") + ")", "INSERT INTO v VALUES " + strings.Join(rows, ", "),
	}
}

// A quotient is never computed with further: MySQL 9.6 rounds it first, unlike earlier versions and unlike us.
//
// A TIME meets no value of another type, since a table does not record how many places it was declared with.
// In a form, $ is any value, @ is a text, # is a count or a position, and ~ is a number.
var scalarForms = strings.Split(
	`ASCII($);ORD($);BIN($);OCT($);HEX($);UNHEX($);BIT_LENGTH($);LENGTH($);CHAR_LENGTH($);CRC32($)
SHA2($, 256);TO_BASE64($);FROM_BASE64(TO_BASE64($));UPPER($);LOWER($);REVERSE($);LTRIM($);RTRIM($);TRIM($)
TRIM(LEADING $ FROM $);TRIM(BOTH $ FROM $);QUOTE($);CONCAT($);CONCAT($, $);CONCAT_WS($, $, $);LEFT($, #);RIGHT($, #)
SUBSTRING($, #);SUBSTRING($, #, #);MID($, #, #);SUBSTRING_INDEX($, $, #);LPAD($, #, $);RPAD($, #, $);REPEAT($, #)
SPACE(#);REPLACE($, $, $);INSERT($, #, #, $);INSTR($, $);LOCATE($, $);LOCATE($, $, #);STRCMP(@, @);FIELD($, $, $)
ELT(#, $, $);FIND_IN_SET($, $);MAKE_SET(#, $, $);CHAR(#);CONV($, 10, 16);CONV($, 16, -10);FORMAT(~, #);$ LIKE $
$ LIKE 'a%';$ LIKE '_';ABS($);SIGN($);CEIL($);FLOOR($);ROUND($);ROUND($, #);TRUNCATE($, #);SQRT($);POW(~, #)
ROUND(LN($), 9);ROUND(LOG10($), 9);ROUND(LOG(~, ~), 9);ROUND(ATAN($), 9);ROUND(EXP(#), 6);ROUND(ACOS($), 9);MOD($, $)
BIT_COUNT(~);-$;$ + $;$ - $;$ * $;$ / $;$ DIV $;$ % $;~ + ~;~ - ~;~ * ~;~ / ~;(~ + ~) / ~;~ & ~;~ | ~;~ ^ ~;~ << #;~ >> #
NOT $;$ AND $;$ OR $;$ XOR $;$ IS TRUE;~ = ~;~ < ~;~ BETWEEN ~ AND ~;~ IN (~, ~);@ = ~;@ < @;IF($, 1, 0);IF(#, $, $);IFNULL($, $);COALESCE($, $)
CASE WHEN # THEN $ ELSE $ END;NULLIF(~, ~);GREATEST(~, ~);LEAST(~, ~);GREATEST(@, @);LEAST(@, ~);CAST($ AS SIGNED);CAST($ AS UNSIGNED);CAST($ AS CHAR)
CAST($ AS CHAR(2));CAST($ AS BINARY);CAST($ AS DECIMAL(10,2));CAST($ AS DECIMAL);CAST($ AS DOUBLE);CONCAT(~ / ~);CONCAT(~ * ~)`, "\n")

var (
	placeholder = regexp.MustCompile(`[$#~@]`)
	counts      = []string{"0", "1", "2", "3", "5", "-1", "-2", "ti", "1.5", "'2'", "NULL", "12"}
	numbers     = []string{"i", "ti", "bi", "u", "de", "`do`", "f", "s"}
)

func generateScalar(random *rand.Rand, form string) string {
	return placeholder.ReplaceAllStringFunc(form, func(sign string) string {
		s := samples[random.IntN(len(samples))]
		switch {
		case sign == "#":
			return "(" + counts[random.IntN(len(counts))] + ")"
		case sign == "~":
			s = samples[random.IntN(len(numbers))]
		case sign == "@":
			s = samples[len(numbers)-1+random.IntN(6)]
		case random.IntN(3) == 0, s.typ == "TIME" && strings.Count(form, "$") > 1:
			s = samples[7]
		}
		if random.IntN(4) == 0 {
			return "(" + s.values[random.IntN(len(s.values))] + ")"
		}
		return "`" + s.name + "`"
	})
}

func generateScalars(seed uint64) (queries []string) {
	random := rand.New(rand.NewPCG(seed, 2))
	for _, line := range scalarForms {
		for form := range strings.SplitSeq(line, ";") {
			queries = append(queries,
				fmt.Sprintf("SELECT %s FROM v WHERE id = %d", generateScalar(random, form), random.IntN(sampleRows)))
		}
	}
	return queries
}

// scalarAnswers has a line for each seed, with a checksum of each of MySQL's answers to the functions and alterations.
const scalarAnswers = "testdata/scalars.txt"

func answerScalars(t *testing.T, c compattest.Conn, seed uint64) (questions, answers []string) {
	for _, query := range generateScalars(seed) {
		questions, answers = append(questions, query), append(answers, inEssence(c.Ask(query)))
	}
	for _, a := range generateAlters(seed) {
		questions, answers = append(questions, a.String()), append(answers, a.answer(t, c))
	}
	return questions, answers
}

func TestScalarsAsRecordedFromMySQL(t *testing.T) {
	ours, recorded := compattest.Ours(t).Fresh(t), lines(t, scalarAnswers)
	require.GreaterOrEqual(t, len(recorded), len(alteredTypes), "not every pair of types is recorded")
	ours.Must(t, sampleTable()...)
	refused, total := 0, 0
	for seed, line := range recorded {
		questions, answers := answerScalars(t, ours, uint64(seed))
		for i, want := range strings.Fields(line) {
			if total++; answers[i] == refusal {
				refused++
			} else {
				assert.Equal(t, want, checksum(answers[i:i+1]), "%s\n%.200q", questions[i], answers[i])
			}
		}
	}
	assert.Less(t, refused, total/25)
}

func TestScalarsAgainstMySQL(t *testing.T) {
	server := compattest.MySQL(t)
	if server == nil {
		t.Skip("RELAYCHAIN_TEST_MYSQL is not set")
	}
	theirs, ours := server.Fresh(t), compattest.Ours(t).Fresh(t)
	theirs.Must(t, sampleTable()...)
	ours.Must(t, sampleTable()...)
	var recording strings.Builder
	for seed := range *seeds {
		questions, wanted := answerScalars(t, theirs, seed)
		_, answers := answerScalars(t, ours, seed)
		checksums := make([]string, len(wanted))
		for i, want := range wanted {
			checksums[i] = checksum([]string{want})
			if answers[i] != want && answers[i] != refusal {
				t.Errorf("seed %d: %s: MySQL %.50q, ours %.50q", seed, questions[i], want, answers[i])
			}
		}
		fmt.Fprintln(&recording, strings.Join(checksums, " "))
	}
	if *record {
		require.NoError(t, os.WriteFile(scalarAnswers, []byte(recording.String()), 0o600))
	}
}
