package engine

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// The events that came from Dolt are listed, so that a dump has them. Nothing runs them.
var _ sql.EventDatabase = described{}

func (d described) GetEvents(ctx *sql.Context) (events []sql.EventDefinition, token any, _ error) {
	var programs []table.Program
	err := d.withRoot(ctx, func(root *table.Root) (err error) {
		programs, err = root.Events(ctx)
		return err
	})
	for _, program := range programs {
		event, err := d.event(ctx, program)
		if err == nil {
			events = append(events, event)
		} else if !d.amongAll {
			return nil, nil, err
		} else {
			d.warnLeftOut(ctx, program, err)
		}
	}
	return events, nil, d.unlessBranchless(ctx, err)
}

func (d described) event(ctx *sql.Context, program table.Program) (sql.EventDefinition, error) {
	node, err := d.plan(ctx, program)
	if err != nil {
		return sql.EventDefinition{}, err
	}
	create, isEvent := node.(*plan.CreateEvent)
	if !isEvent {
		return sql.EventDefinition{}, fmt.Errorf("the definition of event %s is no CREATE EVENT", program.Name)
	}
	const doltsTimeZone = "+00:00"
	event, err := create.GetEventDefinition(ctx, program.CreatedAt, program.CreatedAt, time.Time{}, doltsTimeZone)
	event.SqlMode = program.SqlMode
	return event, err
}

func (d described) GetEvent(ctx *sql.Context, name string) (sql.EventDefinition, bool, error) {
	events, _, err := d.GetEvents(ctx)
	for _, event := range events {
		if strings.EqualFold(event.Name, name) {
			return event, true, err
		}
	}
	return sql.EventDefinition{}, false, err
}

func (described) SaveEvent(*sql.Context, sql.EventDefinition) (bool, error) {
	return false, errPrograms
}

func (described) DropEvent(*sql.Context, string) error { return errPrograms }

func (described) UpdateEvent(*sql.Context, string, sql.EventDefinition) (bool, error) {
	return false, errPrograms
}

func (described) UpdateLastExecuted(*sql.Context, string, time.Time) error { return errPrograms }

func (described) NeedsToReloadEvents(*sql.Context, any) (bool, error) { return false, nil }
