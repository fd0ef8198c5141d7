package merge

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// isRespelling reports whether a text has come back from a number or a document with the same meaning, as 1.50 for 1.5.
// A numeral with a leading zero may be a code, and is no JSON either.
func isRespelling(text, back any, through sql.Type) bool {
	if !types.IsJSON(through) && !types.IsNumber(through) {
		return false
	}
	was, wasValid := parseExactly(text)
	is, isValid := parseExactly(back)
	return wasValid && isValid && meanTheSame(was, is)
}

// parseExactly reads a text as JSON, and rounds no number.
func parseExactly(value any) (document any, ok bool) {
	text, _ := value.(string)
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&document)
	return document, err == nil && strings.TrimSpace(text[decoder.InputOffset():]) == ""
}

func meanTheSame(a, b any) bool {
	switch a := a.(type) {
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, meanTheSame)
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, meanTheSame)
	case json.Number:
		b, _ := b.(json.Number)
		one, _, oneErr := apd.NewFromString(string(a))
		other, _, otherErr := apd.NewFromString(string(b))
		return oneErr == nil && otherErr == nil && one.Cmp(other) == 0
	}
	return a == b
}
