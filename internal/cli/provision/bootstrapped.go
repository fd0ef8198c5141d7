package provision

import (
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
)

// BootstrapRecord is the path of the file which says that a group may have been formed with d. It outlasts the loss of
// every node's disk.
func (d Dir) BootstrapRecord() string { return filepath.Join(string(d), "bootstrapped") }

// WasBootstrapped reports whether that file exists.
func (d Dir) WasBootstrapped() bool { return exists(d.BootstrapRecord()) }

// RecordBootstrap writes it.
func (d Dir) RecordBootstrap() error {
	const text = "While this file exists, `relaychain bootstrap` does not let the cluster start afresh.\n"
	return atomicfile.Write(d.BootstrapRecord(), []byte(text), 0o644)
}
