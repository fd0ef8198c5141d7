package undo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// shape is what a schema says of the meaning of a row's bytes.
type shape struct {
	// keyForm is the same in two shapes if a row has the same bytes for its key in both.
	keyForm string
	// fields are those of a row's value.
	fields []column
	tags   []uint64
	// parts names the columns, indexes and checks.
	parts map[string]bool
}

type column struct {
	tag  uint64
	name string
	// form is as keyForm.
	form string
	// isCount marks the number of equal rows in a table without a key.
	isCount bool
}

// mergesInParts holds for a document, of which a merge may take only some members.
func (c column) mergesInParts() bool { return strings.HasPrefix(c.form, "json") }

func loadShape(ctx context.Context, chunks chunk.Getter, addr chunk.Addr) (*shape, error) {
	s := &shape{parts: map[string]bool{}}
	if addr.IsZero() {
		return s, nil
	}
	data, err := chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	if schema, unreadable := serial.DecodeSchema(data); unreadable == nil { // or else no merge here can copy its rows
		s.describe(schema)
	}
	return s, nil
}

func formOf(c serial.Column) string { return fmt.Sprint(c.SQLType, " ", c.Encoding, ";") }

func (s *shape) describe(schema *serial.Schema) {
	for _, c := range schema.Columns {
		if !c.Hidden {
			s.tags, s.parts["column "+c.Name+" "+formOf(c)] = append(s.tags, c.Tag), true
		}
	}
	for _, position := range schema.Clustered.ValueColumns {
		if c := schema.Columns[position]; !c.Virtual {
			s.fields = append(s.fields, column{c.Tag, c.Name, formOf(c), c.Hidden})
		}
	}
	for _, position := range schema.Clustered.KeyColumns {
		if s.keyForm += formOf(schema.Columns[position]); schema.Columns[position].Hidden { // a hash of the value
			s.keyForm = fmt.Sprint(s.fields)
		}
	}
	for _, index := range schema.Indexes {
		s.parts["index "+index.Name] = true
	}
	for _, check := range schema.Checks {
		s.parts["check "+check.Name] = true
	}
}

func (s *shape) sharesTag(other *shape) bool {
	return slices.ContainsFunc(s.tags, func(tag uint64) bool { return slices.Contains(other.tags, tag) })
}

// sourcesIn gives the place of each field in an earlier shape, or -1.
func (s *shape) sourcesIn(earlier *shape) []int {
	sources := make([]int, len(s.fields))
	for i, field := range s.fields {
		if sources[i] = slices.IndexFunc(earlier.fields, func(c column) bool { return c.tag == field.tag }); sources[i] < 0 {
			sources[i] = slices.IndexFunc(earlier.fields, func(c column) bool { return c.name == field.name })
		}
	}
	return sources
}
