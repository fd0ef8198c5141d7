// Package jsondoc reads, prints, compares and edits JSON by MySQL's rules.
//
// A Value is nil, a bool, a string, an int64, a uint64, a float64, an *apd.Decimal, an Array or an Object. These are
// the types that go-mysql-server uses too. No value is changed once it is made, so documents share their parts.
package jsondoc

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

type (
	// Value is a JSON value.
	Value = any
	// Array is a JSON array.
	Array = []Value
	// Object is a JSON object.
	Object = map[string]Value
)

// Document is how the engine holds a Value. Its own kind of document compares all numbers as doubles.
type Document struct{ Value Value }

var (
	_ types.ComparableJSON = Document{}
	_ types.ComparableJSON = (*Stored)(nil)
	_ types.JSONBytes      = (*Stored)(nil)
)

// ToInterface implements sql.JSONWrapper.
func (d Document) ToInterface(context.Context) (any, error) { return d.Value, nil }

// Clone implements sql.JSONWrapper.
func (d Document) Clone(context.Context) sql.JSONWrapper { return d }

// JsonType implements types.ComparableJSON.
func (d Document) JsonType(
	context.Context,
) (string, error) {
	return TypeName(d.Value), nil
} //nolint:revive // the engine's name

// Compare implements types.ComparableJSON.
func (d Document) Compare(ctx context.Context, other any) (_ int, err error) {
	if document, ok := other.(sql.JSONWrapper); ok {
		other, err = document.ToInterface(ctx)
	}
	return Compare(d.Value, other), err
}

func (d Document) String() string { return string(Append(nil, d.Value)) }

// Searchable is a document in which paths are followed.
type Searchable interface {
	// At is Path.Values.
	At(Path) (Array, error)
}

// At implements Searchable.
func (d Document) At(path Path) (Array, error) { return path.Values(d.Value), nil }

// Stored is a document in a row. It is parsed when more is needed than a few of its parts.
type Stored struct {
	text    []byte
	walks   atomic.Int64
	parsing sync.Once
	parsed  Value
	err     error
}

// NewStored keeps text, which is what Marshal or Dolt wrote.
func NewStored(text []byte) *Stored { return &Stored{text: text} }

func (s *Stored) value() (Value, error) {
	s.parsing.Do(func() { s.parsed, s.err = decode(s.text, storedNumber) })
	return s.parsed, s.err
}

// maxWalks is about as many passes over a text as cost what parsing it does.
const maxWalks = 32

// At implements Searchable.
func (s *Stored) At(path Path) (Array, error) {
	if s.walks.Add(1) <= maxWalks {
		if part, known := path.Part(s.text); known && part == nil {
			return nil, nil
		} else if known {
			value, err := valueOf(part)
			return Array{value}, err
		}
	}
	value, err := s.value()
	return path.Values(value), err
}

// GetBytes implements types.JSONBytes.
func (s *Stored) GetBytes(context.Context) ([]byte, error) { return s.text, nil }

// ToInterface implements sql.JSONWrapper.
func (s *Stored) ToInterface(context.Context) (any, error) { return s.value() }

// Clone implements sql.JSONWrapper.
func (s *Stored) Clone(context.Context) sql.JSONWrapper { return s }

// JsonType implements types.ComparableJSON.
func (s *Stored) JsonType(context.Context) (string, error) { //nolint:revive // the engine's name
	value, err := s.value()
	return TypeName(value), err
}

// Compare implements types.ComparableJSON.
func (s *Stored) Compare(ctx context.Context, other any) (int, error) {
	value, err := s.value()
	if err != nil {
		return 0, err
	}
	return Document{value}.Compare(ctx, other)
}

func (s *Stored) String() string {
	value, err := s.value()
	if err != nil {
		return string(s.text)
	}
	return Document{value}.String()
}
