package vcs

import "github.com/relaychain/relaychain/internal/dolt/format/tree"

// Consult spares transactions the checks that the notebook knows of. It must come before the first.
func (r *Repo) Consult(notebook *tree.Notebook) { r.nodes.Consult(notebook) }
