package compat

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
)

// The parser drops the keyword of DATE '2024-04-03', and so leaves a text, which as a number is 2024.
func init() {
	Register(Correction{Name: "dateliterals", Text: castDateLiterals})
}

// mayHaveDateLiteral spares other statements a second scan.
func mayHaveDateLiteral(text string) bool {
	for {
		before, after, found := strings.Cut(text, "'")
		if !found {
			return false
		}
		before, text = strings.TrimRight(before, " \t\r\n"), after
		for _, word := range [...]string{"date", "time", "timestamp"} {
			if len(before) >= len(word) && strings.EqualFold(before[len(before)-len(word):], word) {
				return true
			}
		}
	}
}

func castDateLiterals(text string, options sqlparser.ParserOptions) (_ string, failure error) {
	if !mayHaveDateLiteral(text) {
		return text, nil
	}
	var restated strings.Builder
	// The last token is held back, until the next shows whether it begins a literal.
	var before, last Token
	rest := eachToken(text, options, func(token Token) {
		isKeyword := slices.Contains([]int{sqlparser.DATE, sqlparser.TIME, sqlparser.TIMESTAMP}, last.Kind)
		// After a dot the word is a column's name, and a default is converted to its column's type anyway.
		if isKeyword && token.Kind == sqlparser.STRING && !slices.Contains([]int{0, '.', sqlparser.DEFAULT}, before.Kind) {
			typ, err := typeOfDateLiteral(last, token.Value)
			failure = cmp.Or(failure, err)
			token.source = fmt.Sprintf(" CAST(%s AS %s)", strings.TrimSpace(token.source), typ)
		} else {
			restated.WriteString(last.source)
		}
		before, last = last, token
	})
	return restated.String() + last.source + rest, failure
}

func typeOfDateLiteral(keyword Token, value string) (string, error) {
	if keyword.Kind == sqlparser.TIME {
		_, fraction, _ := strings.Cut(value, ".")
		return fmt.Sprintf("TIME(%d)", min(len(fraction), 6)), nil
	}
	reading, ok := calendar.ParseDate(value)
	if !ok || reading.Truncated {
		const erWrongValue = 1525
		return "", errIncorrectValue(erWrongValue, strings.ToUpper(keyword.Value), value)
	}
	if keyword.Kind == sqlparser.DATE {
		return "DATE", nil
	}
	return fmt.Sprintf("DATETIME(%d)", reading.Digits), nil
}
