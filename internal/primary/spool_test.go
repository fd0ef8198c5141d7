package primary

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestASpoolIsBoundedAndRefusesDamage(t *testing.T) {
	disk := vfs.NewMem()
	s := &spool{disk: disk, waiting: make(chan spooled, 1)}
	require.NoError(t, s.put("0", []byte("a batch")))
	require.ErrorContains(t, s.put("1", []byte("another")), "at its limit")

	file, err := disk.OpenReadWrite("0", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("A"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = s.take()
	require.ErrorContains(t, err, "fails its checksum")

	s.bytes.Store(maxSpoolBytes)
	require.ErrorContains(t, s.put("2", []byte("a third")), "at its limit")
}
