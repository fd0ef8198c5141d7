package syntax

import (
	"fmt"
	"reflect"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// SyntaxRewrite returns a node, or one that is to take its place.
type SyntaxRewrite func(sqlparser.SQLNode) (sqlparser.SQLNode, error)

// RewriteSyntax rewrites each node under root that is held by a pointer or an interface, children first. The parser's
// own Walk cannot replace a node and passes by several clauses, so this one follows the exported fields.
func RewriteSyntax[T sqlparser.SQLNode](root *T, rewrite SyntaxRewrite) error {
	return rewrite.place(reflect.ValueOf(root).Elem())
}

// WalkSyntax visits each node inside root that is held by a pointer or an interface, before its children. It goes on
// to those only if visit returns true.
func WalkSyntax(root sqlparser.SQLNode, visit func(sqlparser.SQLNode) bool) {
	var inside func(reflect.Value)
	place := func(v reflect.Value) {
		if kind := v.Kind(); kind == reflect.Interface || kind == reflect.Pointer {
			if v.IsNil() || v.Elem().Kind() == reflect.Pointer && v.Elem().IsNil() {
				return
			}
			if node, ok := v.Interface().(sqlparser.SQLNode); ok && !visit(node) {
				return
			}
			v = reflect.Indirect(v.Elem())
		}
		inside(v)
	}
	inside = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Struct:
			for _, i := range fieldsWithNodes(v.Type()) {
				place(v.Field(i))
			}
		case reflect.Slice:
			for i := range v.Len() {
				place(v.Index(i))
			}
		}
	}
	inside(reflect.Indirect(reflect.ValueOf(root))) // which is nothing for a nil pointer
}

// WalkWhole is WalkSyntax that begins with the root itself.
func WalkWhole(root sqlparser.SQLNode, visit func(sqlparser.SQLNode) bool) {
	if root != nil && visit(root) {
		WalkSyntax(root, visit)
	}
}

// CopySyntax returns a tree that shares no node with the given one.
func CopySyntax[T sqlparser.SQLNode](root T) T {
	var detach func(reflect.Value)
	detach = func(v reflect.Value) {
		switch kind := v.Kind(); {
		case kind == reflect.Struct:
			for _, i := range fieldsWithNodes(v.Type()) {
				detach(v.Field(i))
			}
		case kind != reflect.Slice && kind != reflect.Pointer && kind != reflect.Interface || v.IsNil():
		case kind == reflect.Slice:
			v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
			for i := range v.Len() {
				detach(v.Index(i))
			}
		default:
			copied := reflect.New(v.Elem().Type())
			copied.Elem().Set(v.Elem())
			if detach(copied.Elem()); kind == reflect.Interface {
				copied = copied.Elem()
			}
			v.Set(copied)
		}
	}
	detach(reflect.ValueOf(&root).Elem())
	return root
}

var syntaxNodeType = reflect.TypeFor[sqlparser.SQLNode]()

// place handles a variable, a field or an element.
func (rewrite SyntaxRewrite) place(v reflect.Value) error {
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

func (rewrite SyntaxRewrite) inside(v reflect.Value) error {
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

// Partition splits clauses or conditions in two, and keeps the order within both parts.
func Partition[T any](all []T, picks func(T) bool) (picked, others []T) {
	for _, item := range all {
		if picks(item) {
			picked = append(picked, item)
		} else {
			others = append(others, item)
		}
	}
	return picked, others
}
