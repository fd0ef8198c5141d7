package compat

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/compat/calendar"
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

func castDateLiterals(text string, options sqlparser.ParserOptions) (string, error) {
	if len(text) > maxRestatedBytes || !mayHaveDateLiteral(text) {
		return text, nil
	}
	tokens, rest := tokenize(text, options)
	var restated strings.Builder
	for i := 0; i < len(tokens); i++ {
		isKeyword := slices.Contains([]int{sqlparser.DATE, sqlparser.TIME, sqlparser.TIMESTAMP}, tokens[i].Kind)
		// After a dot the word is a column's name, and a default is converted to its column's type anyway.
		if !isKeyword || i == 0 || i+1 == len(tokens) || tokens[i+1].Kind != sqlparser.STRING ||
			tokens[i-1].Kind == '.' || tokens[i-1].Kind == sqlparser.DEFAULT {
			restated.WriteString(tokens[i].source)
			continue
		}
		typ, err := typeOfDateLiteral(tokens[i], tokens[i+1].Value)
		if err != nil {
			return "", err
		}
		i++
		fmt.Fprintf(&restated, " CAST(%s AS %s)", strings.TrimSpace(tokens[i].source), typ)
	}
	return restated.String() + rest, nil
}

func typeOfDateLiteral(keyword Token, value string) (string, error) {
	if keyword.Kind == sqlparser.TIME {
		_, fraction, _ := strings.Cut(value, ".")
		return fmt.Sprintf("TIME(%d)", min(len(fraction), 6)), nil
	}
	reading, ok := calendar.ParseDate(value)
	if !ok || reading.Truncated {
		const erWrongValue = 1525
		return "", mysql.NewSQLError(erWrongValue, mysql.SSUnknownSQLState, "Incorrect %s value: '%.128s'",
			strings.ToUpper(keyword.Value), value)
	}
	if keyword.Kind == sqlparser.DATE {
		return "DATE", nil
	}
	return fmt.Sprintf("DATETIME(%d)", reading.Digits), nil
}
