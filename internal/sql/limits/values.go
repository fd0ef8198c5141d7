package limits

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

const (
	erTooLargeResult = 1301
	// defaultMaxValue applies outside a Session.
	defaultMaxValue = 64 << 20
	// maxJSONDepth is encoding/json's limit. A deeper document could be stored, but never read.
	maxJSONDepth = 10_000
)

var (
	errDeepJSON = fmt.Errorf("the JSON document has more than %d levels", maxJSONDepth)
)

// Session is a sql.Session that has limits.
type Session interface {
	// MaxValue bounds the values that a statement computes, in bytes.
	MaxValue() int64
	// Share is that of the running statement.
	Share() *Share
	// Text is that of the running statement, or for EXECUTE of the prepared one.
	Text() string
	// Fail makes the running statement end with an error, though the engine may go on.
	Fail(error)
}

func maxValue(ctx *sql.Context) int64 {
	if session, ok := ctx.Session.(Session); ok {
		return session.MaxValue()
	}
	return defaultMaxValue
}

// Claim is Share.Claim, and also ends a statement that was cancelled within a row.
func Claim(ctx *sql.Context, size int64) error {
	session, ok := ctx.Session.(Session)
	if !ok || size < smallValue {
		return nil
	}
	if err := turns.SmallStep(ctx); err != nil {
		return err
	}
	return session.Share().Claim(size)
}

// fail is for a passing error where the engine might take it for a lasting fault of a view, and leave that view out of
// a list. ctx may be nil.
func fail(ctx *sql.Context, err error) error {
	if ctx != nil {
		if session, ok := ctx.Session.(Session); ok {
			session.Fail(err)
		}
	}
	return err
}

func tooLarge(what string, limit int64) error {
	return mysql.NewSQLError(erTooLargeResult, mysql.SSUnknownSQLState,
		"the result of %s is larger than max_allowed_packet, %d", what, limit)
}

// Admit claims the memory for working on a value that exists, and returns its size.
func Admit(ctx *sql.Context, value any) (int64, error) {
	size, err := measure(ctx, value, maxValue(ctx))
	if err != nil {
		return 0, err
	}
	return size, Claim(ctx, size)
}

// checkResult refuses a computed value that is too deep, or larger than limit.
func checkResult(ctx *sql.Context, what string, value any, limit int64) error {
	size, err := measure(ctx, value, limit)
	if err != nil {
		return err
	}
	if size > limit {
		return tooLarge(what, limit)
	}
	return Claim(ctx, size)
}

// measure gives about the size of a value once it is written out. It stops soon after limit, since a document or a
// shape that holds the same part many times takes little memory until then.
func measure(ctx context.Context, value any, limit int64) (int64, error) {
	m := meter{ctx: ctx, limit: limit}
	m.add(value, 0, 0)
	return m.size, m.err
}

type meter struct {
	ctx         context.Context
	size, limit int64
	err         error
	// paths adds the length of its path to each part of a document, which is no less than its indentation.
	paths bool
}

func (m *meter) done() bool { return m.err != nil || m.size > m.limit }

func (m *meter) add(value any, depth int, path int64) {
	if m.paths {
		m.size += path
	}
	switch v := value.(type) {
	case string:
		m.size += int64(len(v))
	case []byte:
		m.size += int64(len(v))
	case types.JSONBytes:
		text, err := v.GetBytes(m.ctx)
		m.size, m.err = m.size+int64(len(text)), err
	case sql.JSONWrapper:
		document, _ := v.ToInterface(m.ctx) // only a stored one can fail
		m.add(document, depth, path)
	case []any:
		m.enter(depth, maxJSONDepth, errDeepJSON, len(v))
		for i := 0; i < len(v) && !m.done(); i++ {
			m.add(v[i], depth+1, path+3)
		}
	case map[string]any:
		m.enter(depth, maxJSONDepth, errDeepJSON, len(v))
		for key, member := range v {
			m.size += int64(len(key))
			if m.done() {
				break
			}
			m.add(member, depth+1, path+2+int64(len(key)))
		}
	case types.GeomColl:
		m.enter(depth, geometry.MaxDepth, geometry.ErrTooDeep, len(v.Geoms)*types.WKBHeaderSize)
		for i := 0; i < len(v.Geoms) && !m.done(); i++ {
			m.add(v.Geoms[i], depth+1, 0)
		}
	case types.GeometryValue:
		m.size += shapeSize(v)
	default:
		m.size++
	}
}

func (m *meter) enter(depth, maxDepth int, tooDeep error, separators int) {
	m.size += 2 + int64(separators)
	if depth >= maxDepth {
		m.err = tooDeep
	}
}

func shapeSize(shape types.GeometryValue) int64 {
	switch s := shape.(type) {
	case types.LineString:
		return int64(len(s.Points)) * types.PointSize
	case types.MultiPoint:
		return int64(len(s.Points)) * types.PointSize
	case types.Polygon:
		return totalSize(s.Lines)
	case types.MultiLineString:
		return totalSize(s.Lines)
	case types.MultiPolygon:
		return totalSize(s.Polygons)
	}
	return types.PointSize
}

func totalSize[S types.GeometryValue](shapes []S) (size int64) {
	for _, shape := range shapes {
		size += shapeSize(shape)
	}
	return size
}
