package peer

import (
	"errors"
	"fmt"
	"net"
	"strings"
)

// Version covers all that nodes say to each other: services, messages, entries and the commands of the Raft log. Nodes
// talk only if theirs are equal, so no code allows for a peer that knows less or more. Raise it in each release that
// changes any of those, unless the node that lacks the change may ignore it. Stored data has versions of its own.
const Version = 6

const upgradeAdvice = "upgrade the older node, by the steps in the changelog"

// Offer is what a caller asks for in TLS's handshake, by ALPN. Its form must outlast every Version.
func (s Service) Offer() string { return fmt.Sprintf("relaychain/%d/%s", Version, s.Name) }

// isOlder reports whether an offer is of an earlier version.
func isOlder(offer string) bool {
	var version int
	_, err := fmt.Sscanf(offer, "relaychain/%d/", &version)
	return err == nil && version < Version
}

// refusalOf says why a server has no handler for a caller's offer.
func refusalOf(offer, server, caller string) error {
	if name, sameVersion := strings.CutPrefix(offer, Service{}.Offer()); sameVersion {
		return fmt.Errorf("%s has no service %q", server, name)
	}
	return fmt.Errorf("%s speaks version %d of the protocol, and %s asks for %q: %s",
		server, Version, caller, offer, upgradeAdvice)
}

// isOfferRefused reports that the server ended the handshake for the offer. It goes by the text, since crypto/tls gives
// the alert of a peer no exported type.
func isOfferRefused(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == "tls: no application protocol"
}
