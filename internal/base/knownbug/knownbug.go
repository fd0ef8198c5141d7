// Package knownbug marks a test's assertions as expected to fail, for as long as a bug is open.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// Test is the part of testing.TB that Open needs.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Open runs assertions of the right behaviour. It fails the test if they all hold, and also if one fails without the
// symptom in its message, so that the bug cannot get worse unseen. The bug is named as its file in journal/bugs is.
// Steps that only lead up to the bug assert on the test itself, so that a broken setup is not taken for the bug.
func Open(t Test, bug, symptom string, assertRight func(t require.TestingT)) {
	t.Helper()
	var seen failures
	done := make(chan struct{})
	go func() { // FailNow ends the goroutine that calls it
		defer close(done)
		assertRight(&seen)
	}()
	<-done
	if len(seen) == 0 {
		t.Errorf("%s no longer shows: assert without knownbug.Open, and take it out of the known issues", bug)
		return
	}
	for _, failure := range seen {
		if symptom == "" || !strings.Contains(failure, symptom) {
			t.Errorf("this is not how %s shows, which is by %q:%s", bug, symptom, failure)
		}
	}
	t.Logf("expected failure, %s:%s", bug, strings.Join(seen, "\n"))
}

type failures []string

func (f *failures) Errorf(format string, args ...any) { *f = append(*f, fmt.Sprintf(format, args...)) }

func (*failures) FailNow() { runtime.Goexit() }
