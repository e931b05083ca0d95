// Package quorate embeds the sources from which the quorate binary builds its default module.
package quorate

import "embed"

// ModuleSources holds go.mod, the SDK and the claims example, at their paths in the repository.
//
//go:embed go.mod sdk examples/claims
var ModuleSources embed.FS
