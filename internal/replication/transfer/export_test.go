package transfer

import "testing"

// LimitCopies cuts each copy at so many bytes. The test must not run beside others.
func LimitCopies(t *testing.T, bytes int64) {
	usual := maxCopyBytes
	maxCopyBytes = bytes
	t.Cleanup(func() { maxCopyBytes = usual })
}
