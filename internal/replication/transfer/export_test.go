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

// LimitCopies ends each volume of a copy at so many bytes. The test must not run beside others.
func LimitCopies(t *testing.T, bytes int64) {
	usual := volumeBytes
	volumeBytes = bytes
	t.Cleanup(func() { volumeBytes = usual })
}
