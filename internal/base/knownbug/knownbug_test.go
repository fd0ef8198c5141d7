package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type watchedTest struct {
	*testing.T
	failed bool
}

func (w *watchedTest) Errorf(string, ...any) { w.failed = true }

func TestAnOpenBugFailsItsTestOnlyOnceItIsGoneOrHasChanged(t *testing.T) {
	for name, c := range map[string]struct {
		assertRight func(require.TestingT)
		fails       bool
	}{
		"a failed assertion":   {func(t require.TestingT) { assert.Equal(t, 1, 2) }, false},
		"a failed requirement": {func(t require.TestingT) { require.Equal(t, 1, 2) }, false},
		"another failure":      {func(t require.TestingT) { assert.Equal(t, 1, 2); assert.Equal(t, 1, 3) }, true},
		"the right behaviour":  {func(t require.TestingT) { require.Equal(t, 1, 1) }, true},
	} {
		watched := &watchedTest{T: t}
		Open(watched, "some-bug", "actual  : 2", c.assertRight)
		assert.Equal(t, c.fails, watched.failed, name)
	}
}
