package scalar

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// RowSet counts rows, taking those for the same that are equal in SQL.
type RowSet struct {
	keys   *Keyer
	counts RowNumbers
}

func NewRowSet(keys *Keyer) *RowSet { return &RowSet{keys: keys} }

// AddNew adds a row unless the set has it, and reports whether it did.
func (s *RowSet) AddNew(ctx *sql.Context, row sql.Row) (bool, error) {
	key, err := s.keys.Of(ctx, row)
	if err != nil || s.counts.Get(key) > 0 {
		return false, err
	}
	limits.Keep(ctx, nil, len(key))
	s.counts.Set(key, 1)
	return true, nil
}

func (s *RowSet) add(ctx *sql.Context, row sql.Row) error {
	key, err := s.keys.Of(ctx, row)
	limits.Keep(ctx, nil, len(key))
	s.counts.Set(key, s.counts.Get(key)+1)
	return err
}

// Take removes one copy of a row, and reports whether there was one.
func (s *RowSet) Take(ctx *sql.Context, row sql.Row) (bool, error) {
	key, err := s.keys.Of(ctx, row)
	if err != nil || s.counts.Get(key) == 0 {
		return false, err
	}
	s.counts.Set(key, s.counts.Get(key)-1)
	return true, nil
}

// OnlyNew drops the rows that the set has, and adds the others to it.
func (s *RowSet) OnlyNew(rows sql.RowIter) sql.RowIter {
	return &plantree.Filtered{RowIter: rows, Keep: s.AddNew}
}

func (s *RowSet) AddAll(ctx *sql.Context, open func(*sql.Context) (sql.RowIter, error)) error {
	rows, err := open(ctx)
	if err != nil {
		return err
	}
	err = plantree.EachRow(ctx, rows, func(row sql.Row) error { return s.add(ctx, row) })
	return cmp.Or(err, rows.Close(ctx))
}

// Position numbers the keys from 1 in the order of their adding, if only addNumbered added them. An absent one has 0.
func (s *RowSet) Position(ctx *sql.Context, key sql.Row) (int, error) {
	bytes, err := s.keys.Of(ctx, key)
	return s.counts.Get(bytes), err
}

// AddNumbered adds a key unless the set has it, and returns its position.
func (s *RowSet) AddNumbered(ctx *sql.Context, key sql.Row) (int, error) {
	bytes, err := s.keys.Of(ctx, key)
	position := s.counts.Get(bytes)
	if position == 0 {
		position = s.counts.Len() + 1
		s.counts.Set(bytes, position)
	}
	return position, err
}
