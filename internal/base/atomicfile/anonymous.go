package atomicfile

import (
	"errors"
	"os"
)

// Anonymous returns a file without a name on the disk of dir. Its space comes back when it is closed, or the process ends.
func Anonymous(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "anonymous-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
