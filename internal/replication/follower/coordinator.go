package follower

import "errors"

// Coordinates implements repo.Node.
func (f *Follower) Coordinates() error { return errors.New("connect to the first primary by name") }
