package peer

import "bytes"

// maxChainBytes bounds what a Chains holds. It is part of the protocol, since both ends must forget at once.
const maxChainBytes = 16 << 20

// Chains remembers the certificates that have crossed one connection in what Vouch made, so that each crosses only
// once. Each end has one, and shows it the same messages in the same order. The zero value is ready to use.
type Chains struct {
	byName map[string][]byte
	size   int
}

// Shorten leaves out the certificates, if they are those that were last sent under the name.
func (c *Chains) Shorten(name string, vouched []byte) []byte {
	v, err := Decode[voucher](vouched)
	if err != nil {
		return vouched // the leader refuses it
	}
	if !bytes.Equal(v.Chain, c.byName[name]) {
		c.remember(name, v.Chain)
		return vouched
	}
	return voucher{Signature: v.Signature}.encode()
}

// Restore undoes Shorten at the other end.
func (c *Chains) Restore(name string, vouched []byte) []byte {
	v, err := Decode[voucher](vouched)
	if err != nil {
		return vouched
	}
	if len(v.Chain) > 0 {
		c.remember(name, v.Chain)
		return vouched
	}
	return voucher{Chain: c.byName[name], Signature: v.Signature}.encode()
}

func (c *Chains) remember(name string, chain []byte) {
	if len(chain) == 0 {
		return
	}
	if c.size += len(name) + len(chain); c.byName == nil || c.size > maxChainBytes {
		c.byName, c.size = map[string][]byte{}, len(name)+len(chain)
	}
	c.byName[name] = chain
}
