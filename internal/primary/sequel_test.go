package primary

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// smallDisk holds as many bytes as its capacity.
type smallDisk []byte

func (d *smallDisk) Append(data []byte, _ bool) error {
	if len(*d)+len(data) > cap(*d) {
		return syscall.ENOSPC
	}
	*d = append(*d, data...)
	return nil
}

func (d *smallDisk) Read(p []byte, at int64) error {
	copy(p, (*d)[at:])
	return nil
}

func (*smallDisk) Close() {}

func TestASequelIsBoundedAndRefusesDamage(t *testing.T) {
	disk := make(smallDisk, 0, 10)
	s := &sequel{bytes: &disk, waiting: make(chan spooled, 1)}
	require.NoError(t, s.put([]byte("a batch")))
	require.ErrorContains(t, s.put([]byte("b")), "at its limit")

	disk[0] = 'A'
	_, err := s.take()
	require.ErrorContains(t, err, "fails its checksum")

	require.ErrorIs(t, s.put([]byte("a third")), syscall.ENOSPC)
	require.Empty(t, s.waiting)
}
