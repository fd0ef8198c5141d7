package chunk

import "errors"

// ErrDamagedStore says that one of a node's files is missing, or fails its checksum.
var ErrDamagedStore = errors.New("the data directory is damaged")
