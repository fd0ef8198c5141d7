package engine

import (
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
)

// settings are the system variables that every statement needs, read again only when one is set.
type settings struct {
	autocommit bool
	// minPosition is kept only here, since some clients set it before every read.
	minPosition reflog.Position
	// minEpoch, if it is not nil, is the epoch that minPosition is of.
	minEpoch *uint64
	latest   bool
	// maxStaleness is zero where the node's bound applies.
	maxStaleness time.Duration
	traits       traits
	completion   string
	guards       guards
	notes        bool
	mode         sqlMode
	// ordinary means that nothing is set which would make the engine's answer differ from the fast path's.
	ordinary bool
}

// Autocommit reports @@autocommit.
func (s *Session) Autocommit() bool { return s.settings.autocommit }

// ParserOptions follow @@sql_mode.
func (s *Session) ParserOptions() sqlparser.ParserOptions { return s.settings.mode.parser }

// SetSessionVariable implements sql.Session.
func (s *Session) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	if err := s.BaseSession.SetSessionVariable(ctx, name, value); err != nil {
		return err
	}
	if strings.EqualFold(name, varMinPosition) {
		position, _ := s.BaseSession.GetSessionVariable(ctx, name)
		s.settings.minPosition = reflog.Position(position.(int64))
		return nil
	}
	if strings.EqualFold(name, varLastInsertID) || strings.EqualFold(name, varIdentity) {
		key, _ := s.BaseSession.GetSessionVariable(ctx, name)
		s.GetLastQueryInfo().LastInsertId.Store(int64(key.(uint64))) //nolint:gosec // the bits are wanted
		return nil
	}
	if !strings.EqualFold(name, sql.AutoCommitSessionVar) { // which some drivers set for each transaction
		s.writeShapes = writeShapes{}
	}
	s.readSettings(ctx)
	return nil
}

// GetSessionVariable implements sql.Session.
func (s *Session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if strings.EqualFold(name, varLastWrite) {
		return int64(s.lastWrite), nil
	}
	if strings.EqualFold(name, varMinPosition) {
		return int64(s.settings.minPosition), nil
	}
	if value, found := s.diagnostic(strings.ToLower(name)); found {
		return value, nil
	}
	value, err := s.BaseSession.GetSessionVariable(ctx, name)
	// One byte over the limit is enough for GROUP_CONCAT to be refused rather than cut.
	if length, ok := value.(uint64); ok && name == "group_concat_max_len" {
		value = min(length, uint64(s.MaxValue())+1)
	}
	return value, err
}

// GetAllSessionVariables implements sql.Session.
func (s *Session) GetAllSessionVariables() map[string]any {
	values := s.BaseSession.GetAllSessionVariables()
	values[varMinPosition], values[varLastWrite] = int64(s.settings.minPosition), int64(s.lastWrite)
	for _, name := range diagnosticVariables {
		values[name], _ = s.diagnostic(name)
	}
	return values
}

func (s *Session) readSettings(ctx *sql.Context) {
	get := func(name string) any {
		value, _ := s.GetSessionVariable(ctx, name)
		return value
	}
	autocommit, _ := sql.ConvertToBool(ctx, get(sql.AutoCommitSessionVar))
	readOnly, _ := sql.ConvertToBool(ctx, get("transaction_read_only"))
	selectLimit, _ := get("sql_select_limit").(int64)
	executionTime, _ := get("max_execution_time").(int64)
	joinSize, _ := get("max_join_size").(uint64)
	if get("sql_big_selects") == int8(1) {
		joinSize = 0
	}
	level, _ := get("transaction_isolation").(string)
	completion, _ := get("completion_type").(string)
	zone, _ := calendar.Zone(get("time_zone").(string))
	s.times.SetZone(zone)
	mode := sql.LoadSqlMode(ctx)
	maxStaleness, _ := parseMaxStaleness(get(varMaxStaleness))
	s.settings = settings{
		maxStaleness: maxStaleness,
		autocommit:   autocommit,
		traits:       traits{isolation: isolation(level), readOnly: readOnly},
		completion:   completion,
		guards:       guards{get("sql_safe_updates") == int8(1), selectLimit, milliseconds(executionTime), joinSize},
		notes:        get("sql_notes") == int8(1),
		mode:         sqlModeOf(mode),
		minPosition:  s.settings.minPosition,
		latest:       get(varConsistency) == "latest",
		ordinary: selectLimit >= noSelectLimit && executionTime == 0 && !mode.ModeEnabled(sql.NoBackslashEscapes) &&
			s.GetCharacterSetResults() == sql.CharacterSet_utf8mb4 && get(varConnectionCharset) != "binary",
	}
	if epoch, _ := get(varMinEpoch).(int64); epoch >= 0 {
		s.settings.minEpoch = new(uint64(epoch))
	}
}
