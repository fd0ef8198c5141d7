package jsondoc

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// TypeName is JSON_TYPE.
func TypeName(value Value) string {
	switch value.(type) {
	case nil:
		return "NULL"
	case bool:
		return "BOOLEAN"
	case string:
		return "STRING"
	case Array:
		return "ARRAY"
	case Object:
		return "OBJECT"
	case float32, float64:
		return "DOUBLE"
	case *apd.Decimal:
		return "DECIMAL"
	case uint8, uint16, uint32, uint64:
		return "UNSIGNED INTEGER"
	}
	return "INTEGER"
}

// rank orders values of different types.
func rank(value Value) int {
	switch value.(type) {
	case nil:
		return 0
	case string:
		return 2
	case Object:
		return 3
	case Array:
		return 4
	case bool:
		return 5
	}
	return 1
}

// decimalOf is nil for anything but a number.
func decimalOf(value Value) *apd.Decimal {
	if rank(value) != rank(0) {
		return nil
	}
	number, _ := types.InternalDecimalType.ConvertToDecimal(value)
	return number
}

// Compare orders two values. Numbers are compared exactly, whatever their types.
func Compare(a, b Value) int {
	if order := cmp.Compare(rank(a), rank(b)); order != 0 || a == nil {
		return order
	}
	switch a := a.(type) {
	case string:
		return strings.Compare(a, b.(string))
	case bool:
		return strings.Compare(strconv.FormatBool(a), strconv.FormatBool(b.(bool)))
	case Array:
		return slices.CompareFunc(a, b.(Array), Compare)
	case Object:
		return compareObjects(a, b.(Object))
	case int64:
		if b, ok := b.(int64); ok {
			return cmp.Compare(a, b)
		}
	case uint64:
		if b, ok := b.(uint64); ok {
			return cmp.Compare(a, b)
		}
	case float64:
		if b, ok := b.(float64); ok {
			return cmp.Compare(a, b)
		}
	}
	x, y := decimalOf(a), decimalOf(b)
	if x == nil || y == nil { // one of the engine's own types, which equals nothing here
		return 1
	}
	return x.Cmp(y)
}

func compareObjects(a, b Object) int {
	if len(a) != len(b) {
		return cmp.Compare(len(a), len(b))
	}
	return slices.CompareFunc(Keys(a), Keys(b), func(x, y string) int {
		if x != y {
			return strings.Compare(x, y)
		}
		return Compare(a[x], b[y])
	})
}

// AsArray wraps anything but an array in one.
func AsArray(value Value) Array {
	if array, ok := value.(Array); ok {
		return array
	}
	return Array{value}
}

// Contains is JSON_CONTAINS.
// It gives up once ctx has ended.
func Contains(ctx context.Context, target, candidate Value) bool {
	switch target := target.(type) {
	case Object:
		members, ok := candidate.(Object)
		for key, wanted := range members {
			if member, found := target[key]; !found || !Contains(ctx, member, wanted) {
				return false
			}
		}
		return ok
	case Array:
		for _, wanted := range AsArray(candidate) {
			if ctx.Err() != nil || !slices.ContainsFunc(target, func(element Value) bool {
				return (rank(element) == rank(wanted) || rank(element) == rank(target)) &&
					Contains(ctx, element, wanted)
			}) {
				return false
			}
		}
		return true
	}
	return Compare(target, candidate) == 0
}

// Overlaps is JSON_OVERLAPS.
// It gives up once ctx has ended.
func Overlaps(ctx context.Context, a, b Value) bool {
	left, leftIsObject := a.(Object)
	if right, ok := b.(Object); ok && leftIsObject {
		for key, member := range left {
			if other, found := right[key]; found && Compare(member, other) == 0 {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(AsArray(a), func(x Value) bool {
		return ctx.Err() == nil && slices.ContainsFunc(AsArray(b), func(y Value) bool { return Compare(x, y) == 0 })
	})
}

// Depth is JSON_DEPTH.
func Depth(value Value) (deepest int) {
	switch v := value.(type) {
	case Array:
		for _, element := range v {
			deepest = max(deepest, Depth(element))
		}
	case Object:
		for _, member := range v {
			deepest = max(deepest, Depth(member))
		}
	}
	return deepest + 1
}
