package console

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/relaychain/relaychain/internal/model/decision"
)

// Tokens lists the valid tokens.
func Tokens(w io.Writer, tokens []decision.Token) {
	if len(tokens) == 0 {
		fmt.Fprintln(w, "No token is valid.")
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tEXPIRES\tMADE BY")
	for _, token := range tokens {
		maker := plain(token.Maker)
		if token.Node != "" {
			maker += ", in the file of " + plain(token.Node)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", plain(token.ID), token.Expires.Format(time.RFC3339), maker)
	}
	_ = table.Flush()
}
