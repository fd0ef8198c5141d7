package engine

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	builtin "github.com/dolthub/go-mysql-server/sql/expression/function"

	"github.com/relaychain/relaychain/internal/sql/engine/cmdline"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// openAsOf takes a revision, or a time, as a value or as text.
func (d database) openAsOf(ctx *sql.Context, asOf any) (*vcs.Checkout, error) {
	s := sessionOf(ctx)
	switch asOf := asOf.(type) {
	case time.Time:
		return d.openAtClockTime(ctx, asOf)
	case string:
		revision, err := s.tx.Resolve(ctx, s.locate(d.name).Relative(asOf))
		if err == nil {
			return s.tx.OpenAsOf(ctx, revision)
		} else if !vcs.IsNotFound(err) {
			return nil, err
		}
		for _, withOffset := range []string{time.RFC3339, time.DateTime + "Z07:00"} {
			if instant, notThis := time.Parse(withOffset, asOf); notThis == nil {
				return d.openAt(ctx, instant)
			}
		}
		if clock, isTime := cmdline.ParseTime(asOf); isTime {
			return d.openAtClockTime(ctx, clock)
		}
		return nil, err
	}
	return nil, sql.ErrInvalidAsOfExpression.New(asOf)
}

// openAtClockTime reads a date and a time of day in the session's time zone.
func (d database) openAtClockTime(ctx *sql.Context, clock time.Time) (*vcs.Checkout, error) {
	zone, err := builtin.SessionTimeZone(ctx)
	if err != nil {
		return nil, err
	}
	instant, err := sql.ConvertTimeToLocation(clock, zone)
	if err != nil {
		return nil, err
	}
	return d.openAt(ctx, instant)
}

func (d database) openAt(ctx *sql.Context, instant time.Time) (*vcs.Checkout, error) {
	head, err := d.open(ctx)
	if err != nil {
		return nil, err
	}
	tx := sessionOf(ctx).tx
	then, _, err := tx.AsOf(ctx, head.Revision, instant)
	if err != nil {
		return nil, err
	}
	return tx.OpenCommit(ctx, head.Database, then)
}
