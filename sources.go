// Package quorate embeds the sources from which the quorate binary builds its example modules.
package quorate

import "embed"

// ModuleSources holds go.mod, the SDK, the examples and the checker's modules, at their paths in the repository.
//
//go:embed go.mod sdk examples/claims examples/starter examples/transfers internal/testmodules/calls
//go:embed internal/testmodules/billing internal/testmodules/prices internal/testmodules/purchases
var ModuleSources embed.FS
