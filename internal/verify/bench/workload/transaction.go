package workload

import (
	"bytes"
	"crypto/md5" //nolint:gosec // it makes names, as the server's MD5 does
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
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
	// Autocommit says that its one statement commits by itself, however many rows it has.
	Autocommit bool
	// Rows is how many rows it writes. News is about the fewest bytes that can describe them.
	Rows, News int64
	// Proof names some of those rows: the first, the last and a few between.
	Proof Proof
}

// IsBrief reports whether the transaction is one statement, of which only the confirmation and the read are timed.
func (t *Transaction) IsBrief() bool { return t.Rows == 1 || t.Autocommit }

// Span is the roads with Count adjacent keys.
type Span struct{ First, Count int64 }

// Proof is some rows of one table, none of which may be older than Revision.
type Proof struct {
	Table    mapdata.Table
	Keys     []int64
	Revision mapdata.Revision
	// Moved says that each revision of these places has a tile of its own.
	Moved bool
}

// The information in a new road, which has 400 characters of five bits, and in an update's key and name.
const newsPerRoad, newsPerUpdate = 275, 12

// Editor plans the transactions of one writer. Editors change disjoint rows, so their branches merge cleanly.
type Editor struct {
	Branch string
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
			Branch: fmt.Sprint("editor", i), rand: rand.New(rand.NewPCG(c.Seed+uint64(i), run)),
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
	e.last = &Transaction{Class: sizeClass(rows), At: at, After: e.last, Branch: e.Branch, Rows: rows, News: news}
	return e.last
}

func sizeClass(rows int64) string {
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
	t.Proof = Proof{Table: mapdata.Roads, Keys: spread(rows, func(i int64) int64 { return t.Insert.First + i })}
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
	t.Proof = Proof{
		Table: mapdata.Roads, Keys: spread(rows, func(i int64) int64 { return keys[i] }), Revision: e.revision,
	}
	return t
}

// Merge brings the editor's last transaction, and those before it, to the main branch.
func (e *Editor) Merge(at time.Duration) *Transaction {
	proof := e.last.Proof
	t := e.begin(at, 0, 0)
	t.Class, t.Branch, t.Proof = "merge to main", "main", proof
	t.Statements = []string{"CALL dolt_merge('" + e.Branch + "')"}
	return t
}

// Bystanders returns one-row commits to the places of the editor's branch. They come at random times, since how
// soon TCP repairs a loss depends on when the next packet follows.
func (e *Editor) Bystanders(c Catalog, count int, over time.Duration) []*Transaction {
	all, places := make([]*Transaction, count), c.Rows(mapdata.Places)
	times := e.randomTimes(count, over)
	for i := range all {
		key := mapdata.Scatter(int64(i), places)
		e.revision++
		all[i] = &Transaction{
			Class: "1 row, same branch", At: times[i], Branch: e.Branch, Rows: 1, News: newsPerUpdate,
			Statements: []string{rename(mapdata.Places, e.revision, fmt.Sprint("id = ", key))},
			Proof:      Proof{Table: mapdata.Places, Keys: []int64{key}, Revision: e.revision},
		}
		if int64(i) >= places {
			all[i].After = all[int64(i)-places]
		}
	}
	return all
}

// spread returns the first and last of count keys, and three evenly between.
func spread(count int64, key func(int64) int64) []int64 {
	const steps = 4
	var keys []int64
	for step := range int64(steps + 1) {
		keys = append(keys, key((count-1)*step/steps))
	}
	return slices.Compact(keys)
}

func among(keys []int64) string {
	list := make([]string, len(keys))
	for i, key := range keys {
		list[i] = strconv.FormatInt(key, 10)
	}
	return "id IN (" + strings.Join(list, ", ") + ")"
}

func rename(table mapdata.Table, revision mapdata.Revision, where string) string {
	return renameAnd(table, revision, "", where)
}

// renameAnd also makes more assignments, each after a comma.
func renameAnd(table mapdata.Table, revision mapdata.Revision, more, where string) string {
	return fmt.Sprintf("UPDATE %s SET revision = %d, name = LEFT(MD5(CONCAT(id, '-%[2]d')), 16)%s WHERE %s",
		table, revision, more, where)
}

// revisedName is the name that renameAnd gives a row.
func revisedName(key int64, revision mapdata.Revision) string {
	sum := md5.Sum(fmt.Appendf(nil, "%d-%d", key, revision)) //nolint:gosec // as above
	return fmt.Sprintf("%x", sum[:8])
}

// ProofSQL reads the rows of the proof, from the transaction's branch if the database has branches.
func (t *Transaction) ProofSQL(hasBranches bool) string {
	table := t.Proof.Table.String()
	if hasBranches {
		table = fmt.Sprintf("`%s/%s`.%s", Database, t.Branch, table)
	}
	return fmt.Sprintf("SELECT * FROM %s WHERE %s ORDER BY id", table, among(t.Proof.Keys))
}

// Check returns an error unless answer has each row of the proof, as this transaction or a later one left it.
func (t *Transaction) Check(atlas mapdata.Atlas, answer []byte) error {
	rows := slices.Collect(bytes.Lines(answer))
	if len(rows) != len(t.Proof.Keys) {
		return fmt.Errorf("%s: got %d rows, want %d", t.ProofSQL(true), len(rows), len(t.Proof.Keys))
	}
	for i, key := range t.Proof.Keys {
		var gotKey int64
		var revision mapdata.Revision
		_, _ = fmt.Sscan(string(rows[i]), &gotKey, &revision) // a row that does not parse is unlike the one wanted
		want := atlas.AppendRow(nil, t.Proof.Table, key, 0)
		if revision = max(revision, t.Proof.Revision); revision > 0 {
			name := revisedName(key, revision)
			want = fmt.Appendf(nil, "%d\t%d\t%s\t%s", key, revision, name, bytes.SplitN(want, []byte{'\t'}, 4)[3])
		}
		if t.Proof.Moved {
			const tileColumn = 4
			fields := bytes.Split(want, []byte{'\t'})
			fields[tileColumn] = strconv.AppendInt(nil, movedTile(atlas, key, revision), 10)
			want = bytes.Join(fields, []byte{'\t'})
		}
		if !bytes.Equal(rows[i], want) {
			return fmt.Errorf("%s: got %.200q, want %.200q or a later revision", t.ProofSQL(true), rows[i], want)
		}
	}
	return nil
}
