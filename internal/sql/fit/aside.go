package fit

import (
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Aside stands in for a statement's session on another goroutine. It keeps the warnings and the user variables that
// converting some rows leaves, until it is their turn.
type Aside struct {
	sql.Session
	warnings  []*sql.Warning
	variables []variable
}

type variable struct {
	name  string
	value any
	typ   sql.Type
}

// limitedAside is the Aside of a session that has limits.
type limitedAside struct {
	*Aside
	limits.Session
}

// StepAside returns a context whose session is a new Aside.
func StepAside(ctx *sql.Context) (*sql.Context, *Aside) {
	aside, copied := &Aside{Session: ctx.Session}, *ctx
	copied.Session = aside
	if limited, ok := ctx.Session.(limits.Session); ok {
		copied.Session = limitedAside{aside, limited}
	}
	return &copied, aside
}

// Warn implements sql.Session.
func (a *Aside) Warn(warning *sql.Warning) { a.warnings = append(a.warnings, warning) }

// Warned counts the warnings so far.
func (a *Aside) Warned() int { return len(a.warnings) }

// SetUserVariable implements sql.Session.
func (a *Aside) SetUserVariable(_ *sql.Context, name string, value any, typ sql.Type) error {
	if v := a.find(name); v != nil {
		v.value, v.typ = value, typ
	} else {
		a.variables = append(a.variables, variable{name, value, typ})
	}
	return nil
}

// GetUserVariable implements sql.Session.
func (a *Aside) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	if v := a.find(name); v != nil {
		return v.typ, v.value, nil
	}
	return a.Session.GetUserVariable(ctx, name)
}

func (a *Aside) find(name string) *variable {
	for i := range a.variables {
		if strings.EqualFold(a.variables[i].name, name) {
			return &a.variables[i]
		}
	}
	return nil
}

// Deliver gives the session what was kept. It is for the statement's own goroutine.
func (a *Aside) Deliver(ctx *sql.Context) error {
	for _, warning := range a.warnings {
		a.Session.Warn(warning)
	}
	for _, v := range a.variables {
		if err := a.Session.SetUserVariable(ctx, v.name, v.value, v.typ); err != nil {
			return err
		}
	}
	return nil
}

// Reader finds, by its name in lower case, one of the functions that imports use to write a shape or bytes as text.
// These keep nothing from one call to the next, and so may run aside. It returns nil for any other.
func Reader(name string) sql.Function { return readers()[name] }

var readers = sync.OnceValue(func() map[string]sql.Function {
	all := map[string]sql.Function{}
	for _, f := range function.BuiltIns {
		name := f.FunctionName()
		readsShape := strings.HasSuffix(name, "fromtext") || strings.HasSuffix(name, "fromwkb")
		if readsShape || name == "st_geomfromgeojson" || name == "point" || name == "st_srid" || name == "unhex" {
			all[name] = f
		}
	}
	return all
})
