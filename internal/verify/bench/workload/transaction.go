package workload

import (
	"bytes"
	"crypto/md5" //nolint:gosec // it makes names, as the server's MD5 does
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Transaction is one planned commit of any size, on a branch that no Plan touches.
type Transaction struct {
	// Class groups the transactions that are reported together.
	Class string
	// It starts at At, or once the transaction After is confirmed if that is later. After may be nil.
	At     time.Duration
	After  *Transaction
	Branch string
	// It inserts the rows of Insert, and then runs Statements.
	Insert     Span
	Statements []string
	// Rows is how many rows it writes. News is about the fewest bytes that can describe them.
	Rows, News int64
	// Proof reads some of those rows: the first, the last and a few between. ReadBack, if any, reads them all.
	Proof    Proof
	ReadBack []Proof
	// Sent is set before it can commit, and Everywhere once all replicas have given the proof.
	Sent, Everywhere atomic.Bool
}

// Proof is a query whose answer can be judged.
type Proof interface {
	// SQL puts the qualifier, which names a branch or is empty, before the table.
	SQL(qualifier string) string
	Check(answer []byte) error
}

// Span is the roads with Count adjacent keys.
type Span struct{ First, Count int64 }

// AtlasRows is a Proof by some rows of one table, none of which may be older than Revision.
type AtlasRows struct {
	Atlas    mapdata.Atlas
	Table    mapdata.Table
	Keys     []int64
	Revision mapdata.Revision
}

// The information in a new road, which has 400 characters of five bits, and in an update's key and name.
const newsPerRoad, newsPerUpdate = 275, 12

// Editor plans the transactions of one writer. Editors change disjoint rows, so their branches merge cleanly.
type Editor struct {
	Branch string
	atlas  mapdata.Atlas
	rand   *rand.Rand
	// roads are the prepared ones that it may update.
	roads    Span
	nextKey  int64
	revision mapdata.Revision
	last     *Transaction
}

// Editors returns count editors, each with a branch of its own. No two runs write the same rows.
func (c Catalog) Editors(count int, run uint64) []*Editor {
	editors, share := make([]*Editor, count), c.Rows(mapdata.Roads)/int64(count)
	for i := range editors {
		editors[i] = &Editor{
			Branch: fmt.Sprint("editor", i), atlas: c.Atlas, rand: rand.New(rand.NewPCG(c.Seed+uint64(i), run)),
			roads: Span{
				int64(i) * share,
				share,
			}, nextKey: int64(run+1)<<42 + int64(i)<<32, revision: mapdata.Revision(run+1) << 32,
		}
	}
	return editors
}

// ResetMain undoes the editors' merges.
const ResetMain = "CALL dolt_reset('--hard', '" + BaseTag + "')"

// Reset returns the statement that puts the editor's branch at the base.
func (e *Editor) Reset() string { return branchCall("-f", e.Branch, BaseTag) }

func (e *Editor) begin(at time.Duration, rows, news int64) *Transaction {
	e.last = &Transaction{Class: SizeClass(rows), At: at, After: e.last, Branch: e.Branch, Rows: rows, News: news}
	return e.last
}

// SizeClass is the Class of a transaction with so many rows.
func SizeClass(rows int64) string {
	if rows == 1 {
		return "1 row"
	}
	most := int64(10)
	for most < rows {
		most *= 10
	}
	return fmt.Sprintf("up to %d rows", most)
}

// Insert adds new roads, of about so many bytes as text.
func (e *Editor) Insert(at time.Duration, size int64) *Transaction {
	rows := max(1, size/mapdata.Roads.RowBytes())
	t := e.begin(at, rows, rows*newsPerRoad)
	t.Insert, e.nextKey = Span{e.nextKey, rows}, e.nextKey+rows
	t.Proof = AtlasRows{e.atlas, mapdata.Roads, Spread(rows, func(i int64) int64 { return t.Insert.First + i }), 0}
	return t
}

// Update renames roads, in up to so many statements. Their keys are adjacent unless they are to be scattered.
func (e *Editor) Update(at time.Duration, rows int64, statements int, scattered bool) *Transaction {
	rows = min(rows, e.roads.Count)
	t, keys := e.begin(at, rows, rows*newsPerUpdate), make([]int64, rows)
	first, stride := e.rand.Int64N(e.roads.Count-rows+1), e.roads.Count/rows
	for i := range rows {
		keys[i] = e.roads.First + first + i
		if scattered {
			keys[i] = e.roads.First + i*stride + e.rand.Int64N(stride)
		}
	}
	e.revision++
	for part := range slices.Chunk(keys, (len(keys)+statements-1)/statements) {
		where := fmt.Sprintf("id >= %d AND id <= %d", part[0], part[len(part)-1])
		if scattered {
			where = among(part)
		}
		t.Statements = append(t.Statements, rename(mapdata.Roads, e.revision, where))
	}
	t.Proof = AtlasRows{e.atlas, mapdata.Roads, Spread(rows, func(i int64) int64 { return keys[i] }), e.revision}
	return t
}

// Merge brings the editor's last transaction, and those before it, to the main branch.
func (e *Editor) Merge(at time.Duration) *Transaction {
	e.last = e.last.MergedInto("main", at)
	return e.last
}

// MergedInto returns the merge of the transaction's branch into another, which comes after it.
func (t *Transaction) MergedInto(branch string, at time.Duration) *Transaction {
	return &Transaction{
		Class: "merge to " + branch, At: at, After: t, Branch: branch, Proof: t.Proof,
		Statements: []string{"CALL dolt_merge('" + t.Branch + "')"},
	}
}

// Bystanders returns one-row commits to the places of the editor's branch. They come at random times, since how
// soon TCP repairs a loss depends on when the next packet follows.
func (e *Editor) Bystanders(c Catalog, count int, over time.Duration) []*Transaction {
	all, places := make([]*Transaction, count), c.Rows(mapdata.Places)
	times := randomTimes(count, over, e.rand)
	for i := range all {
		key := mapdata.Scatter(int64(i), places)
		e.revision++
		all[i] = &Transaction{
			Class: "1 row, same branch", At: times[i], Branch: e.Branch, Rows: 1, News: newsPerUpdate,
			Statements: []string{rename(mapdata.Places, e.revision, fmt.Sprint("id = ", key))},
			Proof:      AtlasRows{e.atlas, mapdata.Places, []int64{key}, e.revision},
		}
		if int64(i) >= places {
			all[i].After = all[int64(i)-places]
		}
	}
	return all
}

// Spread returns the first and last of count items, and up to three evenly between.
func Spread[T any](count int64, item func(int64) T) []T {
	const steps = 4
	items := make([]T, min(count, steps+1))
	for i := range items {
		items[i] = item((count - 1) * int64(i) / int64(max(1, len(items)-1)))
	}
	return items
}

func among(keys []int64) string {
	list := make([]string, len(keys))
	for i, key := range keys {
		list[i] = strconv.FormatInt(key, 10)
	}
	return "id IN (" + strings.Join(list, ", ") + ")"
}

func rename(table mapdata.Table, revision mapdata.Revision, where string) string {
	return fmt.Sprintf(
		"UPDATE %s SET revision = %d, name = LEFT(MD5(CONCAT(id, '-%[2]d')), 16) WHERE %s",
		table,
		revision,
		where,
	)
}

// SQL implements Proof.
func (r AtlasRows) SQL(qualifier string) string {
	return fmt.Sprintf("SELECT * FROM %s%s WHERE %s ORDER BY id", qualifier, r.Table, among(r.Keys))
}

// Check returns an error unless answer has each row of the proof, as its transaction or a later one left it.
func (r AtlasRows) Check(answer []byte) error {
	rows := slices.Collect(bytes.Lines(answer))
	if len(rows) != len(r.Keys) {
		return fmt.Errorf("%s: got %d rows, want %d", r.SQL(""), len(rows), len(r.Keys))
	}
	for i, key := range r.Keys {
		var gotKey int64
		var revision mapdata.Revision
		_, _ = fmt.Sscan(string(rows[i]), &gotKey, &revision) // a row that does not parse is unlike the one wanted
		want := r.Atlas.AppendRow(nil, r.Table, key, 0)
		if revision = max(revision, r.Revision); revision > 0 {
			name := md5.Sum(fmt.Appendf(nil, "%d-%d", key, revision)) //nolint:gosec // as above
			want = fmt.Appendf(nil, "%d\t%d\t%x\t%s", key, revision, name[:8], bytes.SplitN(want, []byte{'\t'}, 4)[3])
		}
		if !bytes.Equal(rows[i], want) {
			return fmt.Errorf("%s: got %.200q, want %.200q or a later revision", r.SQL(""), rows[i], want)
		}
	}
	return nil
}
