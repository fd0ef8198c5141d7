package changeset

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
)

// Dialect is how one database writes geometry and upserts. PostgreSQL's geometry is that of PostGIS.
type Dialect int

// The dialects.
const (
	MySQL Dialect = iota
	PostgreSQL
)

func join[T any](items []T, text func(T) string) string {
	var list strings.Builder
	for i, item := range items {
		if i > 0 {
			list.WriteByte(',')
		}
		list.WriteString(text(item))
	}
	return list.String()
}

// point has the axes in the order that the database takes them for SRID 4326.
func (d Dialect) point(p point) string {
	degrees := func(units int64) string { return strconv.FormatFloat(float64(units)/1e7, 'f', -1, 64) }
	if d == PostgreSQL {
		return degrees(p.longitude) + " " + degrees(p.latitude)
	}
	return degrees(p.latitude) + " " + degrees(p.longitude)
}

// shape is the geometry as text, both written and read.
func (d Dialect) shape(f feature) string {
	points := join(f.points, d.point)
	if f.table == nodes {
		return "POINT(" + points + ")"
	}
	return "LINESTRING(" + points + ")"
}

// geometry is a plain literal for PostGIS, which reads that more quickly than a call.
func (d Dialect) geometry(shape string) string {
	if d == PostgreSQL {
		return "'SRID=4326;" + shape + "'"
	}
	return "ST_GeomFromText('" + shape + "', 4326)"
}

func (d Dialect) insert(rows []feature) string {
	return "INSERT INTO " + string(rows[0].table) + " (id, version, changeset, tags, geom) VALUES " +
		join(rows, func(f feature) string {
			return fmt.Sprintf("(%d, %d, %d, '%s', %s)", f.id, f.version, f.changeset, f.tags, d.geometry(d.shape(f)))
		})
}

func (d Dialect) upsert(rows []feature) string {
	clause, assignment := " ON DUPLICATE KEY UPDATE", " %s = VALUES(%[1]s)"
	if d == PostgreSQL {
		clause, assignment = " ON CONFLICT (id) DO UPDATE SET", " %s = EXCLUDED.%[1]s"
	}
	columns := []string{"version", "changeset", "tags", "geom"}
	return d.insert(rows) + clause + join(columns, func(column string) string { return fmt.Sprintf(assignment, column) })
}

func (d Dialect) update(f feature) string {
	return fmt.Sprintf("UPDATE %s SET version = version + 1, changeset = %d, tags = '%s', geom = %s WHERE id = %d",
		f.table, f.changeset, f.tags, d.geometry(d.shape(f)), f.id)
}

func among(rows []feature) string {
	return "id IN (" + join(rows, func(f feature) string { return strconv.FormatInt(f.id, 10) }) + ")"
}

// inside is the condition for the features of the cell with that corner.
func (d Dialect) inside(low point) string {
	high := point{low.latitude + cellSize, low.longitude + cellSize}
	ring := []point{low, {low.latitude, high.longitude}, high, {high.latitude, low.longitude}, low}
	box := d.geometry("POLYGON((" + join(ring, d.point) + "))")
	if d == PostgreSQL {
		// It compares boxes of 32-bit floats, whose rounding is less than the margin that drawPoints leaves.
		return "geom @ " + box + "::geometry"
	}
	return "MBRContains(" + box + ", geom)"
}

// query reads rows in the form of line. The qualifier names a branch, and may be empty.
func query(qualifier string, t table, condition string) string {
	return fmt.Sprintf("SELECT id, version, changeset, tags, ST_AsText(geom) FROM %s%s WHERE %s ORDER BY id",
		qualifier, t, condition)
}

func (d Dialect) line(f feature) string {
	return fmt.Sprintf("%d\t%d\t%d\t%s\t%s\n", f.id, f.version, f.changeset, f.tags, d.shape(f))
}

// Load yields the statements that make the world's tables.
func (w World) Load(d Dialect) iter.Seq[string] {
	const batch = 10_000
	create := "CREATE TABLE %s (id BIGINT PRIMARY KEY, version INT NOT NULL, changeset BIGINT NOT NULL, "
	spatial, types := "CREATE SPATIAL INDEX %s_geom ON %[1]s (geom)", map[table]string{
		nodes: "tags JSON NOT NULL, geom POINT NOT NULL SRID 4326)",
		ways:  "tags JSON NOT NULL, geom LINESTRING NOT NULL SRID 4326)",
	}
	if d == PostgreSQL {
		spatial, types = "CREATE INDEX %s_geom ON %[1]s USING gist (geom)", map[table]string{
			nodes: "tags JSONB NOT NULL, geom geometry(POINT, 4326) NOT NULL)",
			ways:  "tags JSONB NOT NULL, geom geometry(LINESTRING, 4326) NOT NULL)",
		}
	}
	return func(yield func(string) bool) {
		more := yield("CREATE TABLE changesets (id BIGINT PRIMARY KEY, editor VARCHAR(40), changes INT, comment TEXT)")
		for _, t := range []table{nodes, ways} {
			more = more && yield(fmt.Sprintf(create, t)+types[t])
			var rows []feature
			for id, count := int64(0), int64(w.cells())*t.perCell(); more && id < count; id++ {
				if rows = append(rows, w.original(key{t, id})); len(rows) == batch || id == count-1 {
					more, rows = yield(d.insert(rows)), rows[:0]
				}
			}
			more = more && yield(fmt.Sprintf(spatial, t)) &&
				yield(fmt.Sprintf("CREATE INDEX %s_changeset ON %[1]s (changeset)", t))
		}
	}
}
