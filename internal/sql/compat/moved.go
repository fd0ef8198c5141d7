package compat

import (
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
)

// These have moved to the packages of their stages. New code should name them there.

type AlterPlan = tabledef.AlterPlan

var Build = hook.Build
var IsCast = functions.IsCast

type Session = hook.Session

var StrictFailure = scalar.StrictFailure
var Unsupported = hook.Unsupported
var WireValue = scalar.WireValue
