package workload

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Survey is an import of roads into a new table with a secondary index. It is made in memory beforehand, so that making
// it takes no core from the servers.
type Survey struct {
	// Create makes the table, and Load reads File into it.
	Create []string
	Load   string
	File   []byte
	// Inserts add the same rows, with about as many in each as mysqldump would write.
	Inserts []string
	// Proofs are queries over all rows, and Answers what they must give.
	Proofs, Answers []string
}

// SurveyKind says what a Survey is to be like.
type SurveyKind struct {
	// Rich gives the table TEXT, JSON, a line and a foreign key. Otherwise it has integers and VARCHAR.
	Rich bool
	// ByInsert fills in Inserts, and not File.
	ByInsert bool
	// PostgreSQL gets its own type for a line, which it has without an extension.
	PostgreSQL bool
}

const (
	// SurveyTable is the table of a Survey.
	SurveyTable = "survey"
	insertBytes = 1 << 20
	regions     = 1000
)

// NewSurvey makes about size bytes of text.
func NewSurvey(seed uint64, size int64, kind SurveyKind) *Survey {
	s := &Survey{Create: kind.create(), Load: "INTO TABLE " + SurveyTable}
	if kind.Rich {
		s.Load += " (id, name, region, place, note, tags, @shape) SET shape = ST_GeomFromText(@shape, 0)"
	}
	if !kind.ByInsert {
		s.File = make([]byte, 0, size+insertBytes)
	}
	atlas := mapdata.Atlas{Seed: seed, Bytes: 2 * size}
	var totals struct{ rows, places, text, lanes, points int64 }
	var road, insert []byte
	for made := int64(0); made < size; totals.rows++ {
		road = atlas.AppendRow(road[:0], mapdata.Roads, totals.rows, 0)
		fields := strings.Split(string(bytes.TrimSuffix(road, []byte("\n"))), "\t")
		id, name, class, from, code := fields[0], fields[2], fields[3], fields[4], fields[7]
		place, _ := strconv.ParseInt(from, 10, 64)
		if kind.Rich {
			lanes, points := 1+place%4, 2+len(code)/80
			code = code[:len(code)/2]
			tags := fmt.Sprintf(`{"highway": "%s", "lanes": %d, "lit": %t, "ref": "%s"}`,
				class, lanes, place%3 == 0, fields[5])
			fields = []string{id, name, fmt.Sprint(place % regions), from, code, tags, kind.line(place, points)}
			totals.lanes += lanes
			totals.points += int64(points)
		}
		line := strings.Join(fields, "\t") + "\n"
		made += int64(len(line))
		totals.places += place
		totals.text += int64(len(name) + len(code))
		if !kind.ByInsert {
			s.File = append(s.File, line...)
		} else if insert = kind.appendValues(insert, fields); len(insert) >= insertBytes || made >= size {
			s.Inserts, insert = append(s.Inserts, "INSERT INTO "+SurveyTable+" VALUES "+string(insert[1:])), insert[:0]
		}
	}
	s.expect("COUNT(*)", " WHERE place >= 0", totals.rows)
	s.expect("SUM(place)", "", totals.places)
	s.expect("SUM(LENGTH(name) + LENGTH(note))", "", totals.text)
	if kind.Rich && kind.PostgreSQL {
		s.expect("SUM((tags->>'lanes')::INT)", "", totals.lanes)
		s.expect("SUM(npoints(shape))", "", totals.points)
	} else if kind.Rich {
		s.expect("SUM(CAST(JSON_EXTRACT(tags, '$.lanes') AS SIGNED))", "", totals.lanes)
		s.expect("SUM(ST_NumPoints(shape))", "", totals.points)
	}
	return s
}

func (s *Survey) expect(total, condition string, want int64) {
	s.Proofs = append(s.Proofs, "SELECT "+total+" FROM "+SurveyTable+condition)
	s.Answers = append(s.Answers, fmt.Sprintln(want))
}

func (k SurveyKind) create() []string {
	const index = "CREATE INDEX by_place ON " + SurveyTable + " (place)"
	if !k.Rich {
		return []string{"CREATE TABLE " + SurveyTable + " (id BIGINT PRIMARY KEY, revision BIGINT NOT NULL, " +
			"name VARCHAR(80) NOT NULL, class VARCHAR(16) NOT NULL, place BIGINT NOT NULL, to_place BIGINT NOT NULL, " +
			"length_m INT NOT NULL, note VARCHAR(1000) NOT NULL)", index}
	}
	ids, types := make([]string, regions), "tags JSON, shape LINESTRING"
	for i := range ids {
		ids[i] = fmt.Sprintf("(%d)", i)
	}
	statements := []string{
		"CREATE TABLE regions (id INT PRIMARY KEY)", "INSERT INTO regions VALUES " + strings.Join(ids, ","),
	}
	if k.PostgreSQL {
		types = "tags JSONB, shape PATH"
	}
	statements = append(statements, "CREATE TABLE "+SurveyTable+" (id BIGINT PRIMARY KEY, name VARCHAR(80) NOT NULL, "+
		"region INT NOT NULL, place BIGINT NOT NULL, note TEXT, "+types+
		", FOREIGN KEY (region) REFERENCES regions (id))")
	if k.PostgreSQL { // the others index a foreign key by themselves
		statements = append(statements, "CREATE INDEX by_region ON "+SurveyTable+" (region)")
	}
	return append(statements, index)
}

func (k SurveyKind) line(place int64, points int) string {
	vertex, whole := "%.6f %.6f", "LINESTRING(%s)"
	if k.PostgreSQL {
		vertex, whole = "(%.6f,%.6f)", "[%s]"
	}
	vertices := make([]string, points)
	for i := range vertices {
		along := place + int64(i)
		vertices[i] = fmt.Sprintf(vertex, 5+float64(mapdata.Scatter(along, 1e7))/1e6, 47+float64(along*7919%8e6)/1e6)
	}
	return fmt.Sprintf(whole, strings.Join(vertices, ","))
}

// appendValues appends a comma and a row.
func (k SurveyKind) appendValues(insert []byte, fields []string) []byte {
	insert = append(insert, ",("...)
	for i, field := range fields {
		switch _, err := strconv.Atoi(field); {
		case k.Rich && !k.PostgreSQL && i == len(fields)-1:
			field = "ST_GeomFromText('" + field + "', 0)"
		case err != nil:
			field = "'" + field + "'"
		}
		insert = append(append(insert, field...), ',')
	}
	insert[len(insert)-1] = ')'
	return insert
}
