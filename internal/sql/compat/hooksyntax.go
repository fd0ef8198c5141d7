package compat

import (
	"fmt"
	"reflect"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// syntaxRewrite returns a node, or one that is to take its place.
type syntaxRewrite func(sqlparser.SQLNode) (sqlparser.SQLNode, error)

// rewriteSyntax rewrites each node under root that is held by a pointer or an interface, children first. The parser's
// own Walk cannot replace a node and passes by several clauses, so this one follows the exported fields.
func rewriteSyntax[T sqlparser.SQLNode](root *T, rewrite syntaxRewrite) error {
	return rewrite.place(reflect.ValueOf(root).Elem())
}

var syntaxNodeType = reflect.TypeFor[sqlparser.SQLNode]()

// place handles a variable, a field or an element.
func (rewrite syntaxRewrite) place(v reflect.Value) error {
	if kind := v.Kind(); kind != reflect.Interface && kind != reflect.Pointer {
		return rewrite.inside(v)
	}
	if v.IsNil() {
		return nil
	}
	held := v
	if v.Kind() == reflect.Interface {
		held = v.Elem()
	}
	switch {
	case held.Kind() == reflect.Pointer && held.IsNil():
		return nil
	case held.Kind() == reflect.Struct: // which cannot be changed inside an interface
		copied := reflect.New(held.Type()).Elem()
		copied.Set(held)
		held = copied
	}
	if err := rewrite.inside(reflect.Indirect(held)); err != nil {
		return err
	}
	node, ok := held.Interface().(sqlparser.SQLNode)
	if !ok {
		return nil
	}
	rewritten, err := rewrite(node)
	if err != nil {
		return err
	}
	result := reflect.ValueOf(rewritten)
	switch {
	case result.Kind() == reflect.Pointer && result.Type() == held.Type() && result.Pointer() == held.Pointer():
	case result.Type().AssignableTo(v.Type()):
		v.Set(result)
	default:
		return fmt.Errorf("a correction put a %T in the place of a %s", rewritten, v.Type())
	}
	return nil
}

func (rewrite syntaxRewrite) inside(v reflect.Value) error {
	switch v.Kind() {
	case reflect.Struct:
		for _, i := range fieldsWithNodes(v.Type()) {
			if err := rewrite.place(v.Field(i)); err != nil {
				return err
			}
		}
	case reflect.Slice:
		for i := range v.Len() {
			if err := rewrite.place(v.Index(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// nodeFields has the results of fieldsWithNodes, by type.
var nodeFields sync.Map

func fieldsWithNodes(t reflect.Type) []int {
	if known, ok := nodeFields.Load(t); ok {
		return known.([]int)
	}
	var fields []int
	for i := range t.NumField() {
		if field := t.Field(i); field.IsExported() && mayHoldNode(field.Type) {
			fields = append(fields, i)
		}
	}
	nodeFields.Store(t, fields)
	return fields
}

func mayHoldNode(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Interface:
		return t.Implements(syntaxNodeType)
	case reflect.Pointer:
		return t.Elem().PkgPath() == syntaxNodeType.PkgPath()
	case reflect.Slice:
		return t.Elem().Kind() == reflect.Struct || mayHoldNode(t.Elem())
	case reflect.Struct:
		return len(fieldsWithNodes(t)) > 0
	}
	return false
}
