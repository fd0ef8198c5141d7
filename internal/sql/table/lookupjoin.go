package table

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// A lookup join takes the most rows of its left side at a time, but under a LIMIT only a few at first.
const (
	fewProbes = 16
	maxProbes = 256
)

// underLimit is a key of the context that the nodes under a LIMIT are built with.
type underLimit struct{}

// BuildLimit tells the reads under a LIMIT that they may be cut short.
func BuildLimit(ctx *sql.Context, executor sql.NodeExecBuilder, limit *plan.Limit, row sql.Row) (sql.RowIter, error) {
	if ctx.Value(underLimit{}) != nil {
		return nil, nil
	}
	return executor.Build(ctx.WithContext(context.WithValue(ctx.Context, underLimit{}, true)), limit, row)
}

// BuildLookupJoin runs an inner or left join that searches an index of ours for each row. The engine's builds a plan
// for each search and waits for each leaf in turn; this one starts many searches at once. It returns no iterator for
// another join.
func BuildLookupJoin(
	ctx *sql.Context, executor sql.NodeExecBuilder, join *plan.JoinNode, outer sql.Row,
) (sql.RowIter, error) {
	right, _ := plantree.TableUnder(join.Right())
	search, ok := right.(*plan.IndexedTableAccess)
	if !ok || len(outer) > 0 || join.ScopeLen > 0 ||
		join.Op != plan.JoinTypeLookup && join.Op != plan.JoinTypeLeftOuterLookup {
		return nil, nil
	}
	table, _ := plantree.TableOf(search).(*Table)
	if table == nil || table.CurrentLayout().HasVirtual {
		return nil, nil
	}
	left, err := executor.Build(ctx, join.Left(), nil)
	if err != nil {
		return nil, err
	}
	size := maxProbes
	if ctx.Value(underLimit{}) != nil {
		size = fewProbes
	}
	return &lookupJoin{
		join: join, left: left, search: search, doubtful: execution.DoubtfulKeys(ctx, search), table: table, size: size,
		leftWidth: len(join.Left().Schema(ctx)), rightWidth: len(search.Schema(ctx)),
	}, nil
}

type lookupJoin struct {
	join                  *plan.JoinNode
	left                  sql.RowIter
	search                *plan.IndexedTableAccess
	doubtful              []execution.DoubtfulKey
	table                 *Table
	leftWidth, rightWidth int

	// probes are the left rows not yet finished. After them comes err, which may be io.EOF, or else size more.
	probes []probe
	err    error
	size   int
}

type probe struct {
	left sql.Row
	// matches is nil if there can be none. If begun, it is on a row that has not been taken.
	matches *Rows
	begun   bool
	err     error
	joined  bool
}

func (j *lookupJoin) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if len(j.probes) == 0 {
			if j.err != nil {
				return nil, j.err
			}
			j.startProbes(ctx)
			continue
		}
		p := &j.probes[0]
		right, err := p.next(ctx)
		if errors.Is(err, io.EOF) {
			j.probes = j.probes[1:]
			if !p.joined && j.join.Op.IsLeftOuter() {
				return slices.Concat(p.left, make(sql.Row, j.rightWidth)), nil
			}
			continue
		} else if err != nil {
			return nil, err
		}
		row := slices.Concat(p.left, right)
		if holds, err := sql.EvaluateCondition(ctx, j.join.Filter, row); err != nil || sql.IsTrue(holds) {
			p.joined = true
			return row, err
		}
	}
}

func (j *lookupJoin) startProbes(ctx *sql.Context) {
	j.probes = make([]probe, 0, j.size)
	for size := 0; len(j.probes) < j.size && size < AheadBytes && j.err == nil; {
		var p probe
		if p.left, j.err = j.left.Next(ctx); j.err == nil {
			p.left = p.left[len(p.left)-j.leftWidth:]
			p.matches, p.err = j.find(ctx, p.left)
			j.probes, size = append(j.probes, p), size+limits.RoughSize(p.left)
		}
	}
	var err error
	if chunks := j.table.Root.Storage.Source.Chunks; chunk.Cold(chunks) != nil {
		j.size = min(8*j.size, chunk.MaxPrefetched/2)
		err = prefetch(ctx, chunks, j.probes, scoutProbe)
	} else {
		j.size = maxProbes
	}
	if err == nil {
		err = parallel.Each(len(j.probes), func(i int) error { j.probes[i].begin(ctx); return nil })
	}
	if err != nil {
		j.probes, j.err = nil, err
	}
}

// scoutProbe reads what the first matches of a probe will need.
func scoutProbe(ctx *sql.Context, p probe) error {
	if p.matches == nil || len(p.matches.Spans) == 0 {
		return nil
	}
	if err := p.matches.readFirst(ctx, p.matches.Spans[0]); err != nil {
		return err
	}
	return p.matches.scout(ctx, maxProbes)
}

func (j *lookupJoin) find(ctx *sql.Context, left sql.Row) (*Rows, error) {
	if fit, err := execution.FitAll(ctx, j.doubtful, left); !fit {
		return nil, err
	}
	lookup, possible, err := j.search.GetLookup(ctx, left)
	if !possible || err != nil {
		return nil, err
	}
	read, err := j.table.read(ctx, lookup)
	if err != nil {
		return nil, err
	}
	return &read.rows, nil
}

func (j *lookupJoin) Close(ctx *sql.Context) error { return j.left.Close(ctx) }

// begin moves to the first match. A row that is sought by its whole key is read in scratch memory.
func (p *probe) begin(ctx *sql.Context) {
	r := p.matches
	if r == nil {
		return
	}
	if r.position > 0 || len(r.Spans) != 1 || r.Spans[0].OnlyKey(len(r.Index.Fields)) == nil || r.isCold() {
		p.begun, p.err = r.Advance(ctx)
		return
	}
	own, scratch := r.inScratch()
	defer scratch.Reset()
	p.begun, p.err = own.Advance(ctx)
	r.Spans, r.Stored.Key, r.Stored.Value = nil, bytes.Clone(own.Stored.Key), bytes.Clone(own.Stored.Value)
}

func (p *probe) next(ctx *sql.Context) (sql.Row, error) {
	switch {
	case p.err != nil:
		return nil, p.err
	case p.matches == nil:
		return nil, io.EOF
	case p.begun:
		p.begun = false
		return p.matches.decode(ctx, nil)
	case ctx.Err() != nil:
		return nil, ctx.Err()
	default:
		return p.matches.Next(ctx)
	}
}

// AheadBytes bounds the text of the pages that are being converted or waiting. A larger page goes alone.
const AheadBytes = 8 << 20
