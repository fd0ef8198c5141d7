package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// earlySearch is an index that serves only some of the equalities of a pairing. It may find a few rows each time, or
// much of the table. So it is searched until that has cost as much as to read the table, whose rows are then kept.
type earlySearch struct {
	// node has a parameter for the value of each equality of the pairing's only way.
	node   sql.Node
	frame  *plantree.ParameterFrame
	budget float64
}

// servesAll reports whether the rows that an index finds for some keys meet all the equalities, or are at most one.
func servesAll(index sql.Index, keys []sql.Expression, equalities []equality) bool {
	return isWholeKey(index, keys) || len(index.PrefixLengths()) == 0 &&
		!slices.ContainsFunc(equalities, func(e equality) bool { return !slices.ContainsFunc(keys, e.isOf) })
}

// searchFirst gives a pairing an early search, if each key is a constant or the value of one of its equalities. That
// finds rows of the whole table, so whoever tests them must test all the table's conditions.
func (p *pairing) searchFirst(ctx *sql.Context, table sql.Node, index sql.Index, keys []sql.Expression) (err error) {
	early := &earlySearch{frame: &plantree.ParameterFrame{}, budget: countOf(ctx, table)}
	keys = slices.Clone(keys)
	for i, key := range keys {
		if place := slices.IndexFunc(p.ways[0], func(e equality) bool { return e.isOf(key) }); place >= 0 {
			keys[i] = &plantree.Parameter{Frame: early.frame, Index: place, Like: key, Marker: plantree.Unknown}
		} else if !scalar.IsConstant(ctx, key) {
			return nil
		}
	}
	early.node, err = searchFor(ctx, table, index, keys)
	p.state.early = early
	return err
}

// searchEarly returns no iterator if there is no such search, or once it has cost too much.
func (p *pairing) searchEarly(ctx *sql.Context, executor sql.NodeExecBuilder, row sql.Row) (sql.RowIter, error) {
	early := p.state.early
	if early == nil || early.budget < 0 {
		return nil, nil
	}
	early.budget -= searchCost
	early.frame.Values = nil
	for _, e := range p.ways[0] {
		value, err := e.value.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		early.frame.Values = append(early.frame.Values, value)
	}
	rows, err := executor.Build(ctx, early.node, nil)
	if err != nil {
		return nil, err
	}
	return &plantree.Filtered{RowIter: rows, Keep: func(*sql.Context, sql.Row) (bool, error) {
		early.budget--
		return true, nil
	}}, nil
}
