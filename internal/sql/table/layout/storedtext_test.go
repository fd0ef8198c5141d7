package layout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATablesNameIsTakenOffAnExpression(t *testing.T) {
	for stored, want := range map[string]string{
		"(lower(`t`.`name`))": "(lower(`name`))", "(lower(events.name))": "(lower(name))", "(NOT db.user.status)": "(NOT status)",
		"(t.2nd + .5)": "(2nd + .5)", "(a AND .5 + 1.5)": "(a AND .5 + 1.5)", "concat('t.a', `a.b`)": "concat('t.a', `a.b`)",
	} {
		require.Equal(t, want, withoutQualifiers(stored))
	}
}
