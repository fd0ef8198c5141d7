package jsondoc

import (
	"maps"
	"slices"
)

// The paths in this file must not match several values.

// change copies a document with one value changed. If the path leads nowhere, the document stays as it is.
func (p Path) change(value Value, edit func(Value) Value) Value {
	if len(p) == 0 {
		return edit(value)
	}
	child, found := p[:1].Lookup(value)
	if !found {
		return value
	}
	child = p[1:].change(child, edit)
	if array, ok := value.(Array); ok {
		array = slices.Clone(array)
		array[p[0].from.in(array)] = child
		return array
	}
	if p[0].kind == cellLeg { // anything but an array is its own first cell
		return child
	}
	return with(value.(Object), p[0].key, child)
}

func with(object Object, key string, value Value) Object {
	object = maps.Clone(object)
	object[key] = value
	return object
}

// changeParent edits what holds the place that a path names. The path must not be empty.
func (p Path) changeParent(document Value, edit func(parent Value, last leg) Value) Value {
	return p[:len(p)-1].change(document, func(parent Value) Value { return edit(parent, p[len(p)-1]) })
}

func insertCell(array Array, at cell, value Value) Array {
	i := min(max(at.in(array), 0), len(array))
	return slices.Concat(array[:i], Array{value}, array[i:])
}

// Replace is JSON_REPLACE.
func (p Path) Replace(document, value Value) Value {
	return p.change(document, func(Value) Value { return value })
}

// Insert is JSON_INSERT.
func (p Path) Insert(document, value Value) Value {
	if _, found := p.Lookup(document); found {
		return document
	}
	return p.changeParent(document, func(parent Value, last leg) Value {
		if last.kind == cellLeg {
			return insertCell(AsArray(parent), last.from, value)
		}
		if object, ok := parent.(Object); ok {
			return with(object, last.key, value)
		}
		return parent
	})
}

// Set is JSON_SET.
func (p Path) Set(document, value Value) Value {
	if _, found := p.Lookup(document); found {
		return p.Replace(document, value)
	}
	return p.Insert(document, value)
}

// ArrayAppend is JSON_ARRAY_APPEND.
func (p Path) ArrayAppend(document, value Value) Value {
	return p.change(document, func(old Value) Value { return slices.Concat(AsArray(old), Array{value}) })
}

// ArrayInsert is JSON_ARRAY_INSERT, for a path that ends in a cell.
func (p Path) ArrayInsert(document, value Value) Value {
	return p.changeParent(document, func(parent Value, last leg) Value {
		if array, ok := parent.(Array); ok {
			return insertCell(array, last.from, value)
		}
		return parent
	})
}

// Remove is JSON_REMOVE, for a path that is not empty.
func (p Path) Remove(document Value) Value {
	if parent, _ := p[:len(p)-1].Lookup(document); len(p) > 1 && p.EndsInCell() && rank(parent) != rank(Array{}) {
		if _, found := p.Lookup(document); found { // anything but an array is its own first cell
			return p[:len(p)-1].Remove(document)
		}
	}
	return p.changeParent(document, func(parent Value, last leg) Value {
		if object, ok := parent.(Object); ok && last.kind == memberLeg {
			object = maps.Clone(object)
			delete(object, last.key)
			return object
		}
		array, _ := parent.(Array)
		if i := last.from.in(array); last.kind == cellLeg && i >= 0 && i < len(array) {
			return slices.Delete(slices.Clone(array), i, i+1)
		}
		return parent
	})
}

// MergePreserve is JSON_MERGE_PRESERVE.
func MergePreserve(a, b Value) Value {
	left, leftIsObject := a.(Object)
	right, rightIsObject := b.(Object)
	if !leftIsObject || !rightIsObject {
		return append(append(Array{}, AsArray(a)...), AsArray(b)...)
	}
	merged := maps.Clone(left)
	for key, member := range right {
		if old, found := left[key]; found {
			member = MergePreserve(old, member)
		}
		merged[key] = member
	}
	return merged
}

// MergePatch is JSON_MERGE_PATCH.
func MergePatch(target, patch Value) Value {
	changes, ok := patch.(Object)
	if !ok {
		return patch
	}
	merged := Object{}
	if object, ok := target.(Object); ok {
		maps.Copy(merged, object)
	}
	for key, member := range changes {
		if member == nil {
			delete(merged, key)
		} else {
			merged[key] = MergePatch(merged[key], member)
		}
	}
	return merged
}
