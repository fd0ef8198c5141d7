package changeset

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// profiles are the shares of a changeset's rows that are modified and deleted. The rest are new. A sixth of
// OpenStreetMap's changesets only insert, and about a fifth of all their rows are modified, and as many deleted.
var profiles = []struct{ modified, deleted float64 }{
	{0, 0}, {0, 0}, {1, 0}, {0.1, 0.9}, {0.1, 0.7},
	{0.1, 0}, {0.1, 0.05}, {0.1, 0.1}, {0.2, 0.1}, {0.2, 0.2}, {0.3, 0.1}, {0.4, 0.2},
}

const (
	rowsPerStatement = 500
	// Up to fewUpdates rows are modified one by one, and more by upserts.
	fewUpdates = 20
)

var errWorldTooSmall = errors.New("these changesets need more rows than the map has: raise --features")

// draft is what a changeset does to one table.
type draft struct{ added, modified, deleted []feature }

func (p *Plan) changeset(id int64, when slot, size int) (*workload.Transaction, error) {
	t := &workload.Transaction{
		Class: workload.SizeClass(int64(size)), At: when.at, Branch: when.branch, Rows: int64(size),
		Statements: []string{fmt.Sprintf("INSERT INTO changesets VALUES (%d, '%s', %d, 'Mapped from imagery, task %d')",
			id, when.branch, size, p.dice.IntN(100_000))},
	}
	town, profile := cell(p.dice.Int64N(int64(p.towns()))), profiles[p.dice.IntN(len(profiles))]
	wayCount := min(size-1, p.share(size, 1.0/8))
	var content []string
	for _, part := range []struct {
		table table
		size  int
	}{{nodes, size - wayCount}, {ways, wayCount}} {
		modified := p.share(part.size, profile.modified)
		deleted := min(part.size-modified, p.share(part.size, profile.deleted))
		old, err := p.choose(part.table, town, modified+deleted)
		if err != nil {
			return nil, err
		}
		d := draft{p.add(part.table, town, id, part.size-len(old)), p.modify(old[:modified], id), old[modified:]}
		t.Statements = append(t.Statements, p.statements(d)...)
		if touched := p.record(t, d); len(touched) > 0 {
			all := proof{p, touched}
			t.ReadBack, content = append(t.ReadBack, all), append(content, among(d.deleted), all.lines())
			if t.Proof == nil {
				t.Proof = proof{p, workload.Spread(int64(len(touched)), func(i int64) feature { return touched[i] })}
			}
		}
	}
	t.News = deflatedSize(strings.Join(content, ""))
	return t, nil
}

// share rounds at random, so that small changesets have the same shares on the whole.
func (p *Plan) share(count int, share float64) int {
	return min(count, int(float64(count)*share+p.dice.Float64()))
}

func (p *Plan) cellIn(town cell) cell {
	return town + p.towns()*cell(p.dice.Int64N(int64(p.cells()/p.towns())))
}

// runLength is how many adjacent keys to take at once. Bigger changesets have longer runs, and more of them.
func (p *Plan) runLength(count int) int {
	return 1 + int(p.dice.ExpFloat64()*math.Sqrt(float64(count))/3)
}

// choose returns rows that nothing has edited, from elsewhere once the town runs short.
func (p *Plan) choose(t table, town cell, count int) ([]feature, error) {
	const localMisses, mostMisses = 100, 10_000
	var chosen []feature
	for misses := 0; len(chosen) < count; misses++ {
		if misses > mostMisses {
			return nil, errWorldTooSmall
		} else if misses > localMisses {
			town = cell(p.dice.Int64N(int64(p.towns())))
		}
		first := int64(p.cellIn(town))*t.perCell() + p.dice.Int64N(t.perCell())
		end := min(first+int64(min(p.runLength(count), count-len(chosen))), int64(p.cells())*t.perCell())
		for k := (key{t, first}); k.id < end; k.id++ {
			if _, taken := p.edits[k]; !taken {
				p.edits[k], chosen, misses = edit{}, append(chosen, p.original(k)), 0
			}
		}
	}
	return chosen, nil
}

func (p *Plan) add(t table, town cell, changeset int64, count int) (added []feature) {
	for len(added) < count {
		home := p.cellIn(town)
		for range min(p.runLength(count), count-len(added)) {
			k := key{t, p.nextID[t]}
			p.nextID[t]++
			added = append(added, feature{k, 1, changeset, drawTags(t, p.dice), p.drawPoints(t, home, p.dice)})
			if t == nodes {
				p.added[home] = append(p.added[home], k.id)
			}
		}
	}
	return added
}

// modify gives a third of the rows new tags, and moves a point of each other one within its cell.
func (p *Plan) modify(rows []feature, changeset int64) []feature {
	for i := range rows {
		f := &rows[i]
		f.version, f.changeset = f.version+1, changeset
		if p.dice.IntN(3) == 0 {
			f.tags = drawTags(ways, p.dice)
		} else {
			f.points[p.dice.IntN(len(f.points))] = p.drawPoints(nodes, cell(f.id/f.table.perCell()), p.dice)[0]
		}
	}
	return rows
}

func (p *Plan) statements(d draft) (statements []string) {
	for rows := range slices.Chunk(d.added, rowsPerStatement) {
		statements = append(statements, p.insert(rows))
	}
	for rows := range slices.Chunk(d.modified, rowsPerStatement) {
		if len(d.modified) > fewUpdates {
			statements = append(statements, p.upsert(rows))
			continue
		}
		for _, f := range rows {
			statements = append(statements, p.update(f))
		}
	}
	for rows := range slices.Chunk(d.deleted, rowsPerStatement) {
		statements = append(statements, "DELETE FROM "+string(rows[0].table)+" WHERE "+among(rows))
	}
	return statements
}

// record notes what becomes of each row, and returns them all by key.
func (p *Plan) record(by *workload.Transaction, d draft) []feature {
	kept := slices.Concat(d.added, d.modified)
	for _, f := range kept {
		p.edits[f.key] = edit{by, p.line(f)}
	}
	for _, f := range d.deleted {
		p.edits[f.key] = edit{by: by}
	}
	all := slices.Concat(kept, d.deleted)
	slices.SortFunc(all, func(a, b feature) int { return cmp.Compare(a.id, b.id) })
	return all
}

func deflatedSize(text string) int64 {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid, and a buffer never fails
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return int64(packed.Len())
}
