package spatial_test

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var (
	seeds  = flag.Uint64("seeds", 160, "how many generated cases to try")
	record = flag.Bool("record", false, "write the answers under testdata again, from MySQL")
)

var number = regexp.MustCompile(`-?\b[0-9]+(\.[0-9]+)?(e[-+]?[0-9]+)?\b`)

// computed matches the functions whose numbers are rounded, or are written differently in JSON.
var computed = regexp.MustCompile(`Distance|Length|Area|Centroid|Transform|AsGeoJSON|ST_X|ST_Y|itude`)

// agree takes any two errors for the same answer, and lets computed numbers differ a little.
func agree(expression, want, got string) bool {
	if strings.HasPrefix(want, "error") || strings.HasPrefix(got, "error") {
		return strings.HasPrefix(want, "error") && strings.HasPrefix(got, "error")
	}
	if want == got || !computed.MatchString(expression) {
		return want == got
	}
	relative, absolute, onGlobe := 1e-9, 1e-8, isGeographic(expression)
	if onGlobe && strings.HasPrefix(expression, "ST_Distance(") {
		relative, absolute = 1e-2, 0.2 // MySQL only comes near the nearest place on an edge
	} else if onGlobe && strings.HasPrefix(expression, "ST_Area(") {
		relative = 5e-4 // MySQL gives mirror images areas that differ by this much
	} else if onGlobe && strings.HasPrefix(expression, "ST_Length(") {
		relative = 1e-7
	}
	if number.ReplaceAllString(want, "#") != number.ReplaceAllString(got, "#") {
		return false
	}
	ours := number.FindAllString(got, -1)
	for i, text := range number.FindAllString(want, -1) {
		x, _ := strconv.ParseFloat(text, 64)
		y, _ := strconv.ParseFloat(ours[i], 64)
		if math.Abs(x-y) > relative*math.Abs(x)+absolute {
			return false
		}
	}
	return true
}

func isGeographic(expression string) bool {
	return slices.ContainsFunc(append([]int{4326}, otherGlobes...), func(srid int) bool {
		return strings.Contains(expression, fmt.Sprintf(",%d)", srid))
	})
}

// compare checks our answers, as text and prepared, against MySQL's: live if there is a server, or else recorded.
func compare(t *testing.T, file string, expressions []string) {
	var answers []string
	if server := compattest.MySQL(t); server != nil {
		judge := server.Connect(t)
		for _, expression := range expressions {
			answer := judge.Ask("SELECT " + expression)
			if strings.HasPrefix(answer, "error") {
				answer = "error"
			}
			answers = append(answers, answer)
		}
		if *record {
			require.NoError(t, os.WriteFile(file, []byte(strings.Join(answers, "\n")+"\n"), 0o600))
		}
	} else {
		answers = lines(t, file)
	}
	require.Len(t, answers, len(expressions))
	ours := compattest.Ours(t).Connect(t)
	for i, expression := range expressions {
		got := ours.Ask("SELECT " + expression)
		if !agree(expression, answers[i], got) && !isKnownFault(expression, answers[i]) {
			t.Errorf("%s\tMySQL: %s\tours: %s", expression, answers[i], got)
		}
		if query, args := withParameters(expression); !agree(expression, got, ours.AskPrepared(query, args...)) {
			t.Errorf("%s\tas text: %s\tprepared: %s", expression, got, ours.AskPrepared(query, args...))
		}
	}
}

// isKnownFault recognises the answers in which MySQL departs from its own manual and from the OGC.
func isKnownFault(expression, answer string) bool {
	name, _, _ := strings.Cut(expression, "(")
	collection := strings.Contains(expression, "GEOMETRYCOLLECTION(")
	return name == "ST_IsClosed" && answer == "error" || // for any geographic shape
		name == "ST_Touches" && collection && answer == "NULL" || // as soon as each side has a point
		name == "ST_Overlaps" && collection && answer == "0" // it ignores the members of a lower dimension
}

var quoted = regexp.MustCompile(`x?'[^']*'`)

func withParameters(expression string) (query string, args []any) {
	query = "SELECT " + quoted.ReplaceAllStringFunc(expression, func(text string) string {
		if digits, isHex := strings.CutPrefix(text, "x"); isHex {
			data, _ := hex.DecodeString(strings.Trim(digits, "'"))
			args = append(args, data)
		} else {
			args = append(args, strings.Trim(text, "'"))
		}
		return "?"
	})
	return query, args
}

func lines(t *testing.T, file string) []string {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
}

func TestGeneratedShapesAsInMySQL(t *testing.T) {
	var expressions []string
	for seed := range *seeds {
		expressions = append(expressions, newGenerator(seed).expressions()...)
	}
	compare(t, "testdata/generated.answers", expressions)
}

func TestOddArgumentsAsInMySQL(t *testing.T) {
	compare(t, "testdata/odd.answers", lines(t, "testdata/odd.txt"))
}
