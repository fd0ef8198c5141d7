package literals

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

// FuzzScanAgreesWithTheParser checks that whatever Scan takes, the parser reads as the same values.
func FuzzScanAgreesWithTheParser(f *testing.F) {
	for _, rows := range []string{
		`(1,-2.5e3),(NULL, true)`, `('a''b','\'\\'),("x'""",_binary '\0\n')`, `(x'00',0xAb),(?,?)`, `('a' 'b'),(1)`,
		`(POINT(1,2)),(ST_SRID(point(1,'2'),4326)) ON DUPLICATE KEY UPDATE a = 1`, `(1),(2`, `(1),(2,3)`, `(1e),(2)`,
		`(x'`, `(1),(2); SELECT 1`, `(--1),(2)`, `(DEFAULT,now()),(default,CURRENT_TIMESTAMP)`,
		`(1),('\`,
	} {
		f.Add("INSERT INTO `values` (value) VALUES "+rows, false)
		f.Add("/* a */ replace t value"+rows, true)
	}
	f.Fuzz(func(t *testing.T, text string, ansiQuotes bool) {
		split, ok := Scan(text, ansiQuotes)
		if !ok {
			return
		}
		options := sqlparser.ParserOptions{AnsiQuotes: ansiQuotes}
		if len(listOf(t, split.Head+split.Tail, options)) != 1 {
			return
		}
		rows := listOf(t, text, options)
		require.Len(t, rows, split.Rows.count)
		var tokens []token
		for _, p := range split.Rows.pages {
			tokens = append(tokens, p.tokens...)
		}
		for _, row := range rows {
			require.Len(t, row, split.Rows.width)
			for _, value := range row {
				tokens = requireValue(t, value, tokens)
			}
		}
		require.Empty(t, tokens)
	})
}

func listOf(t *testing.T, text string, options sqlparser.ParserOptions) sqlparser.Values {
	statement, _, err := sqlparser.ParseOneWithOptions(t.Context(), text, options)
	if insert, ok := statement.(*sqlparser.Insert); ok && err == nil {
		if list, ok := insert.Rows.(*sqlparser.AliasedValues); ok {
			return list.Values
		}
	}
	return nil
}

// requireValue returns the tokens that follow the value.
func requireValue(t *testing.T, value sqlparser.Expr, tokens []token) []token {
	first, rest := tokens[0], tokens[1:]
	switch first.kind {
	case call:
		function := value.(*sqlparser.FuncExpr)
		require.Equal(t, function.Name.Lowered(), first.text)
		require.Len(t, function.Exprs, int(first.number))
		for _, argument := range function.Exprs {
			rest = requireValue(t, argument.(*sqlparser.AliasedExpr).Expr, rest)
		}
	case binaryText, text:
		if first.kind == binaryText {
			value = value.(*sqlparser.UnaryExpr).Expr
		}
		if !strings.Contains(first.text, `\_`) && !strings.Contains(first.text, `\%`) { // which the parser misreads
			require.Equal(t, string(value.(*sqlparser.SQLVal).Val), unescape(first.text, first.quote))
		}
		require.Equal(t, sqlparser.StrVal, value.(*sqlparser.SQLVal).Type)
	case hexadecimal:
		_, err := hex.DecodeString(first.text)
		require.NoError(t, err)
		require.Equal(t, string(bytes.TrimPrefix(value.(*sqlparser.SQLVal).Val, []byte("0x"))), first.text)
	case now:
		require.Regexp(t, `(?i)^(now|current_timestamp)\(0?\)$`, sqlparser.String(value))
	case byDefault:
		require.Equal(t, &sqlparser.Default{}, value)
	case parameter:
		require.Equal(t, ":"+parameterName(int(first.number)), sqlparser.String(value))
	case integer, fraction:
		require.Equal(t, sqlparser.String(value), first.text)
	default:
		words := map[kind]string{null: "null", truth: "true", falsehood: "false"}
		require.Equal(t, sqlparser.String(value), words[first.kind])
	}
	return rest
}
