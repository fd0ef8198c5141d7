package vcs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

type viewBehind struct{ repo.View }

func (viewBehind) Confirm(context.Context) (bool, error) { return false, nil }
func (viewBehind) Premise() reflog.Premise               { return reflog.Premise{Term: 2} }

func TestNoRefusalOfAWriteStandsIfItsViewWasBehind(t *testing.T) {
	for _, refusal := range []error{&table.ClashError{}, &reflog.ConflictError{}, reflog.ErrFalsePremise, ErrExists} {
		tx := &Tx{view: viewBehind{}}
		require.ErrorIs(t, tx.onPremise(t.Context(), &reflog.Fencing{}, func() error { return refusal }), ErrBehind, "%T", refusal)
	}
}
