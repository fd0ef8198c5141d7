package typing

import (
	"regexp"
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// To MySQL, b'1000001' is the byte 'A' unless a number is wanted. To the engine it is always 65. So it is restated as
// bytes where it is shown, or taken as a text.
func BitLiterals() hook.Correction {
	return hook.Correction{Name: "bitliterals", Syntax: bitsInTexts, Statement: bitsInResults}
}

var functionsOfTexts = []string{
	"concat", "concat_ws", "length", "octet_length", "char_length", "bit_length", "hex", "ascii", "ord", "to_base64",
	"upper", "lower", "reverse", "replace", "quote",
}

var stringType = regexp.MustCompile(`(?i)char|text|binary|blob`)

func bitsInTexts(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if call, ok := node.(*sqlparser.FuncExpr); ok && slices.Contains(functionsOfTexts, call.Name.Lowered()) {
		syntax.EachResult(call.Exprs, bitsAsBytes)
	}
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && stringType.MatchString(column.Type.Type) {
		column.Type.Default, column.Type.GeneratedExpr = bitsAsBytes(column.Type.Default), bitsAsBytes(column.Type.GeneratedExpr)
	}
	return node, nil
}

func bitsInResults(statement sqlparser.Statement) (sqlparser.Statement, error) {
	showBitsAsBytes(statement)
	return statement, nil
}

func showBitsAsBytes(query sqlparser.SQLNode) {
	switch query := query.(type) {
	case *sqlparser.Select:
		if query.Into == nil {
			syntax.EachResult(query.SelectExprs, bitsAsBytes)
		}
	case *sqlparser.ParenSelect:
		showBitsAsBytes(query.Select)
	case *sqlparser.SetOp:
		if query.Into == nil {
			showBitsAsBytes(query.Left)
			showBitsAsBytes(query.Right)
		}
	}
}

// bitsAsBytes also reaches the values among which an expression chooses.
func bitsAsBytes(e sqlparser.Expr) sqlparser.Expr {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		e.Expr = bitsAsBytes(e.Expr)
	case *sqlparser.CaseExpr:
		for _, when := range e.Whens {
			when.Val = bitsAsBytes(when.Val)
		}
		e.Else = bitsAsBytes(e.Else)
	case *sqlparser.FuncExpr:
		switch e.Name.Lowered() {
		case "if":
			syntax.EachResult(e.Exprs[min(1, len(e.Exprs)):], bitsAsBytes)
		case "ifnull", "coalesce", "greatest", "least", functions.CaseFunction:
			syntax.EachResult(e.Exprs, bitsAsBytes)
		}
	}
	return syntax.AsBytes(e)
}
