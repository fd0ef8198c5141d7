package transfer

import (
	"testing"
	"time"
)

// ShortenPastPatience lasts until the test ends. The test must not run beside others.
func ShortenPastPatience(t *testing.T, patience time.Duration) {
	usual := pastPatience
	pastPatience = patience
	t.Cleanup(func() { pastPatience = usual })
}

// LimitCopies cuts each copy at so many bytes. The test must not run beside others.
func LimitCopies(t *testing.T, bytes int64) {
	usual := maxCopyBytes
	maxCopyBytes = bytes
	t.Cleanup(func() { maxCopyBytes = usual })
}
