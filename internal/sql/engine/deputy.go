package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// The leader may run a write of rows again for a session of another voter: see vcs.Deputy. It commits only if it has the same
// variables as that session, and gets the same counts of rows and no warning. So the client is told what the first run gave,
// and whatever else may happen is left to a second run in the session itself.

// maxDeputedText bounds a statement, and each of its variables.
const maxDeputedText = 4 << 10

// deputed is a statement, with all that it can depend on besides the data.
type deputed struct {
	Text          string
	Params        []deputedParam
	UnixNano      int64
	Before        traces
	Connection    uint32
	User, Address string
	FoundRows     bool
	Database      string
	Branches      map[string]string
	// Set has the system variables that the session has set, and Variables is the digest of all.
	Set           map[string]any
	Variables     uint64
	UserVariables map[string]packedVariable
	Result        string
}

type deputedParam struct {
	Type querypb.Type
	Raw  []byte
}

// sentStatement is the running one as its client sent it. The statements inside a procedure have other texts.
type sentStatement struct {
	text   string
	params Params
}

var errNotAsFirstRun = errors.New("the statement does not run as it did in its own session")

// The options are valid, so there is no error. A statement need not be UTF-8.
var deputedDecoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// describeForDeputy takes a statement that is a whole transaction, and its result. It returns nil if no deputy may run that.
func (s *Session) describeForDeputy(ctx *sql.Context, statement Statement, rows []sql.Row) []byte {
	_, ofOneTable := writtenTable(statement.AST)
	result := s.wordResult(rows)
	if !ofOneTable || result == "" || statement.Text != s.sent.text || len(statement.Text) > maxDeputedText ||
		statement.mode != s.settings.mode || statement.mode.noBackslashEscapes {
		return nil
	}
	names, isPortable := portableInputs(statement)
	userVariables, arePacked := s.packVariables(ctx, names)
	if !isPortable || !arePacked {
		return nil
	}
	d := deputed{
		Text: statement.Text, UnixNano: ctx.QueryTime().UnixNano(), Before: s.current.before, Result: result,
		Connection: s.client.ID, User: s.client.User, Address: s.client.Address, FoundRows: s.client.FoundRows,
		Database: s.GetCurrentDatabase(), Branches: s.branches,
		Set: s.assigned, Variables: s.variablesDigest(), UserVariables: userVariables,
	}
	for _, param := range s.sent.params {
		d.Params = append(d.Params, deputedParam{param.Type(), param.Raw()})
	}
	if encoded, err := cbor.Marshal(d); err == nil && len(encoded) <= 2*maxDeputedText {
		return encoded
	}
	return nil
}

// wordResult gives all that the client is told of a write. It is empty for a run that no other can stand in for: one with rows,
// warnings or a generated key, or that has read more than stored tables.
func (s *Session) wordResult(rows []sql.Row) string {
	run := &s.current
	if len(rows) != 1 || !types.IsOkResult(rows[0]) || s.WarningCount() > 0 || run.views > 0 || run.mayList || run.namesHistory ||
		!run.before.hasSameKeys(tracesOf(s.GetLastQueryInfo())) {
		return ""
	}
	ok := types.GetOkResult(rows[0])
	return fmt.Sprint(ok.RowsAffected, ok.InsertID, ok.Info)
}

// notImitated are the settable variables that differ from node to node, or from read to read. No portable statement depends on them.
var notImitated = []string{varMinPosition, "server_uuid", "uptime"}

// variablesDigest covers the system variables that a session can set.
func (s *Session) variablesDigest() uint64 {
	if s.settings.digest == 0 {
		for name, value := range s.BaseSession.GetAllSessionVariables() {
			variable, _, known := sql.SystemVariables.GetGlobal(name)
			if known && !variable.IsGlobalOnly() && !variable.IsReadOnly() && !slices.Contains(notImitated, name) {
				s.settings.digest += xxh3.HashString(fmt.Sprint(name, "=", value))
			}
		}
	}
	return s.settings.digest
}

// deputize is a vcs.Deputy. The mandate has the outcome, so errors are of no interest here.
func (e *Engine) deputize(ctx context.Context, described []byte, mandate *vcs.Mandate) {
	var d deputed
	if deputedDecoding.Unmarshal(described, &d) != nil {
		return
	}
	// The user's rights were checked for the first run, and the log checks them again.
	client := Client{
		ID: d.Connection, User: d.User, Address: d.Address, FoundRows: d.FoundRows, Rights: access.Fixed(d.User, access.ReadWrite),
	}
	s := &Session{engine: e, client: client, branches: d.Branches, program: new(program)}
	s.namedLocks.locker = e.newKeptLocks(0)
	s.start()
	defer s.release()
	if s.imitate(ctx, d) == nil {
		_ = s.runDeputed(ctx, d, mandate)
	}
}

func (s *Session) imitate(ctx context.Context, d deputed) error {
	s.SetCurrentDatabase(d.Database)
	for name, value := range d.Set {
		if err := s.SetSessionVariable(s.Context(ctx), name, value); err != nil {
			return err
		}
	}
	if s.variablesDigest() != d.Variables {
		return errNotAsFirstRun
	}
	d.Before.restore(s.GetLastQueryInfo())
	return s.unpackVariables(s.Context(ctx), d.UserVariables)
}

func (s *Session) runDeputed(ctx context.Context, d deputed, mandate *vcs.Mandate) error {
	statement, _, err := s.Parse(d.Text, false)
	if err != nil {
		return err
	}
	var params Params
	for _, param := range d.Params {
		params = append(params, sqltypes.MakeTrusted(param.Type, param.Raw))
	}
	statement, bindings, err := statement.withBound(params)
	if err != nil {
		return err
	}
	return s.inTransaction(ctx, statement, toRun, func(ctx *sql.Context) error {
		if err := s.tx.Deputize(ctx, mandate); err != nil {
			return err
		}
		ctx.SetQueryTime(time.Unix(0, d.UnixNano))
		_, rows, err := executor{s}.execute(ctx, statement, bindings, nil)
		if err == nil && s.wordResult(*rows) != d.Result {
			return errNotAsFirstRun
		}
		return err
	})
}
