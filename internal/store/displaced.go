package store

import "fmt"

// CheckFiles fails with disk.ErrDisplaced if the next start would not find the directory or a file that it needs. From
// then on nothing counts as durable, until a later call passes. Reads go on, and so does Seed, since the files are open.
// The store's owner calls it regularly.
func (s *Store) CheckFiles() error {
	view := s.View()
	defer view.Release()
	if view.released.Load() {
		return ErrClosed
	}
	err := s.dir.CheckNamed(view.state.held.files)
	if err == nil {
		err = s.dir.CheckUnchanged(manifestName)
	}
	if err == nil {
		s.displaced.Store(nil)
		return nil
	}
	err = fmt.Errorf("%w. Nothing more is saved. Put it back; or, if no other node has the data, save it with "+
		"`relaychain seed` before you stop this one", err)
	if s.displaced.Swap(&err) == nil {
		s.opts.Logger.Error("the store cannot write", "error", err)
	}
	return err
}

// Displaced is the failure of the latest CheckFiles.
func (s *Store) Displaced() error {
	if err := s.displaced.Load(); err != nil {
		return *err
	}
	return nil
}
