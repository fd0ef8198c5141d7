package parallel

// AllAtOnce is Each for calls that mostly wait for the network. Each has a goroutine, so n must be bounded.
func AllAtOnce(n int, do func(i int) error) error {
	j := &job{n: int64(n), do: do}
	j.unfinished.Add(n)
	for range n {
		go j.next()
	}
	j.unfinished.Wait()
	if failure := j.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
