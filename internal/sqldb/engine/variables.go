package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sqldb/bounds"
)

const (
	// variablePackets bounds a session's user variables together, as a multiple of the largest value.
	variablePackets  = 4
	variableOverhead = 128
)

var _ bounds.Session = (*Session)(nil)

// MaxValue implements bounds.Session.
func (s *Session) MaxValue() int64 { return s.engine.config.MaxValueBytes }

// Share implements bounds.Session.
func (s *Session) Share() *bounds.Share { return s.current.share }

// SetUserVariable implements sql.Session. These outlast their statement, so stopping one would not free them.
func (s *Session) SetUserVariable(ctx *sql.Context, name string, value any, t sql.Type) error {
	size, err := bounds.Admit(ctx, value)
	if err != nil {
		return err
	}
	key := strings.ToLower(name)
	size += int64(len(key)) + variableOverhead
	total := s.variables.total - s.variables.sizes[key] + size
	if limit := variablePackets * s.MaxValue(); total > limit {
		return fmt.Errorf("a session's user variables may hold %d bytes together; set some to NULL", limit)
	}
	if s.variables.sizes == nil {
		s.variables.sizes = make(map[string]int64)
	}
	s.variables.sizes[key], s.variables.total = size, total
	return s.BaseSession.SetUserVariable(ctx, name, value, t)
}

// GetUserVariable implements sql.Session.
func (s *Session) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	if err := s.current.share.Claim(s.variables.sizes[strings.ToLower(name)]); err != nil {
		return nil, nil, err
	}
	return s.BaseSession.GetUserVariable(ctx, name)
}

// variableSizes is the memory that user variables take, by their names in lower case.
type variableSizes struct {
	sizes map[string]int64
	total int64
}
