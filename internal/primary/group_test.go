package primary

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicEndsTheGroupWithItsStack(t *testing.T) {
	g := &Group{tasks: newTasks()}
	g.tell(func() { panic("a bug of ours") })
	require.ErrorContains(t, context.Cause(g.life), "a bug of ours")
	require.ErrorContains(t, context.Cause(g.life), t.Name())
}
