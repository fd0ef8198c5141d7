package transfer

import "testing"

// LimitVolumes ends each volume of a copy at so many bytes. The test must not run beside others.
func LimitVolumes(t *testing.T, bytes int64) {
	usual := volumeBytes
	volumeBytes = bytes
	t.Cleanup(func() { volumeBytes = usual })
}
