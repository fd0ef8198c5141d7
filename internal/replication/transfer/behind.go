package transfer

// longPart is the length past which a part is stored, or sent, behind the reading of the next. Only copies have such.
const longPart = 2 * frameSize

// behind runs one task at a time while its owner gets the next one ready. Moving a long part takes about as long at the
// disk as at the socket, so this nearly doubles the rate of a fast link. The zero value is ready.
type behind struct{ done chan error }

// start waits for the last task, and starts another unless that failed.
func (b *behind) start(task func() error) error {
	if err := b.wait(); err != nil {
		return err
	}
	done := make(chan error, 1)
	b.done = done
	go func() { done <- task() }()
	return nil
}

// wait returns the outcome of the last task, once.
func (b *behind) wait() (err error) {
	if b.done != nil {
		err, b.done = <-b.done, nil
	}
	return err
}
