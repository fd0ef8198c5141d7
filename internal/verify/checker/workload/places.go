package workload

import (
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/go-sql-driver/mysql"
)

const createPlaces = "(id INT PRIMARY KEY, edition INT NOT NULL, name VARCHAR(200) NOT NULL, KEY (edition, id))"

// places is the content of a release's table: the edition of each row, or 0 if it is deleted. The names follow from a
// seed.
type places []byte

// refs has the table on each branch and tag of a database.
type refs map[string]places

// span is the rows from first up to, but without, end.
type span struct{ first, end int }

func (s span) String() string { return fmt.Sprintf("id >= %d AND id < %d", s.first, s.end) }

// with returns a copy in which edit has changed each row of the span that is there.
func (p places) with(rows span, edit func(edition byte) byte) places {
	p = slices.Clone(p)
	for id := rows.first; id < rows.end; id++ {
		if p[id] != 0 {
			p[id] = edit(p[id])
		}
	}
	return p
}

// with returns a copy in which ref has this content.
func (r refs) with(ref string, content places) refs {
	r = maps.Clone(r)
	r[ref] = content
	return r
}

// errWrong marks an answer that is wrong, as against one that is refused.
var errWrong = errors.New("wrong answer")

// differences returns nil if got is the same as r.
func (r refs) differences(got refs) error {
	if want, have := slices.Sorted(maps.Keys(r)), slices.Sorted(maps.Keys(got)); !slices.Equal(want, have) {
		return fmt.Errorf("%w: the refs are %v, not %v", errWrong, have, want)
	}
	for ref, want := range r {
		if err := want.differences(got[ref]); err != nil {
			return fmt.Errorf("%s: %w", ref, err)
		}
	}
	return nil
}

func (p places) differences(got places) error {
	for id := range p {
		if got[id] != p[id] {
			return fmt.Errorf("%w: row %d has edition %d, not %d", errWrong, id, got[id], p[id])
		}
	}
	return nil
}

func (l *release) name(id int) string {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(l.seed, id))
	var text [100]byte
	_, _ = rand.NewChaCha8(seed).Read(text[:])
	return hex.EncodeToString(text[:])
}

func (l *release) at(ref string) string { return "`" + l.database + "/" + ref + "`" }

// load imports every row, in edition 1.
func (l *release) load(s *session) error {
	reader, writer := io.Pipe()
	defer func() { _ = reader.Close() }()
	go func() {
		var err error
		for id := 0; id < l.rows && err == nil; id++ {
			_, err = fmt.Fprintf(writer, "%d\t1\t%s\n", id, l.name(id))
		}
		writer.CloseWithError(err)
	}()
	mysql.RegisterReaderHandler(l.database, func() io.Reader { return reader })
	defer mysql.DeregisterReaderHandler(l.database)
	return s.exec(fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' INTO TABLE %s.places", l.database, l.at(mainBranch)))
}

// table gathers rows, which must come in the order of their ids.
type table struct {
	release *release
	content places
	next    int
}

func (l *release) newTable() *table { return &table{release: l, content: make(places, l.rows)} }

func (t *table) add(id int, edition byte, name string) error {
	if id < t.next || id >= len(t.content) || edition == 0 || name != t.release.name(id) {
		return fmt.Errorf("%w: after row %d comes (%d, %d, %.40q)", errWrong, t.next-1, id, edition, name)
	}
	t.content[id], t.next = edition, id+1
	return nil
}

func (t *table) scan(rows *sql.Rows) error {
	var id int
	var edition byte
	var name string
	if err := rows.Scan(&id, &edition, &name); err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	return t.add(id, edition, name)
}

// observe reads every row of every ref. A database that is missing has none.
func (l *release) observe(s *session) (refs, error) {
	got := refs{}
	err := s.query(func(rows *sql.Rows) error {
		var ref string
		err := rows.Scan(&ref)
		got[ref] = nil
		return err
	}, fmt.Sprintf("SELECT name FROM %s.dolt_branches UNION ALL SELECT tag_name FROM %[1]s.dolt_tags", l.database))
	if errorCode(err) == codeMissing {
		return got, nil
	} else if err != nil {
		return nil, err
	}
	for ref := range got {
		t := l.newTable()
		if err := s.query(t.scan, "SELECT id, edition, name FROM "+l.at(ref)+".places ORDER BY id"); err != nil {
			return nil, err
		}
		got[ref] = t.content
	}
	return got, nil
}

// lookUp checks a few ranges of each ref, by the key and by the index.
func (l *release) lookUp(s *session, random *rand.Rand) error {
	for _, ref := range slices.Sorted(maps.Keys(l.refs)) {
		for range 8 {
			content, first := l.refs[ref], random.IntN(l.rows)
			end := min(first+1+random.IntN(1<<random.IntN(12)), l.rows)
			filter, args, byIndex := "id BETWEEN ? AND ?", []any{ref, first, end - 1}, random.IntN(2) == 0
			if byIndex {
				filter, args = "edition = ? AND "+filter, slices.Insert(args, 1, any(int(content[first])))
			}
			want := make(places, l.rows)
			for id := first; id < end; id++ {
				if !byIndex || content[id] == content[first] {
					want[id] = content[id]
				}
			}
			query := s.query
			if random.IntN(2) == 0 {
				query = s.queryPrepared
			}
			err := l.compareRange(want, func(scan func(*sql.Rows) error, columns, order string) error {
				text := fmt.Sprintf("SELECT %s FROM %s.places AS OF ? WHERE %s%s", columns, l.database, filter, order)
				return query(scan, text, args...)
			})
			if err != nil {
				return fmt.Errorf("%s %v: %w", filter, args, err)
			}
		}
	}
	return nil
}

// compareRange asks for the rows of a range, and for their totals.
func (l *release) compareRange(want places, query func(scan func(*sql.Rows) error, columns, order string) error) error {
	t := l.newTable()
	if err := query(t.scan, "id, edition, name", " ORDER BY id"); err != nil {
		return err
	}
	if err := want.differences(t.content); err != nil {
		return err
	}
	var count, gotCount int
	var sum, gotSum sql.NullInt64
	for _, edition := range want {
		if edition != 0 {
			count, sum = count+1, sql.NullInt64{Int64: sum.Int64 + int64(edition), Valid: true}
		}
	}
	err := query(func(rows *sql.Rows) error { return rows.Scan(&gotCount, &gotSum) }, "COUNT(*), SUM(edition)", "")
	if err == nil && (gotCount != count || gotSum != sum) {
		return fmt.Errorf("%w: %d rows add up to %v, not %d to %v", errWrong, gotCount, gotSum, count, sum)
	}
	return err
}
