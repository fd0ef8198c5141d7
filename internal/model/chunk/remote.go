package chunk

// Remote is a Getter whose chunks may have to come from another node, at a round trip for each Get.
// Before it waits for one, it calls Postpone.
type Remote interface {
	Getter
	// IsCold reports whether a Get has had to wait for another node.
	IsCold() bool
	// Prefetch sends for chunks that will soon be read, in their order. It does not wait, and may do nothing.
	Prefetch(addrs []Addr)
}

// Cold returns chunks as a Remote if reading ahead pays, and else nil. So a read that finds everything here spends
// nothing on guessing what comes next.
func Cold(chunks Getter) Remote {
	if remote, ok := chunks.(Remote); ok && remote.IsCold() {
		return remote
	}
	return nil
}
