package faultnet

import (
	"io"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadRequest(f *testing.F) {
	f.Add(socksOfferNoLogin + socksConnectIPv4 + "\x7f\x00\x00\x01\x1c\xe8")
	f.Add(socksOfferNoLogin + "\x05\x01\x00\x03\x09localhost\x1c\xe8")
	f.Fuzz(func(t *testing.T, sent string) {
		target := readRequest(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(sent), io.Discard})
		rest, wellBegun := strings.CutPrefix(sent, socksOfferNoLogin+socksConnectIPv4)
		require.Equal(t, wellBegun && len(rest) >= 6, target != "")
		if target != "" {
			require.Equal(t, rest[:4], string(netip.MustParseAddrPort(target).Addr().AsSlice()))
		}
	})
}
