package server

// Deployed code can send to and call other modules, and pay through a gateway, so a token that is limited to some modules may not add such a dependency.

import (
	"context"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

// listForeignDependencies describes the sends and calls of manifest to modules that credential lacks, and its effects if credential is limited.
func listForeignDependencies(credential *wire.Credential, manifest *wire.Manifest) (dependencies []string) {
	addDependency := func(verb, module, handler string) {
		if !access.HasModule(credential, module) {
			dependencies = append(dependencies, verb+" "+module+"/"+handler)
		}
	}
	for _, target := range manifest.GetTargets() {
		addDependency("sends", target.Module, target.Handler)
	}
	for _, imported := range manifest.GetImports() {
		addDependency("calls", imported.Module, imported.Handler)
	}
	for _, effect := range manifest.GetEffects() {
		if access.IsScoped(credential) {
			dependencies = append(dependencies, "emits "+effect.Name+" to gateway "+effect.Gateway)
		}
	}
	return dependencies
}

// authorizeManifest allows a foreign dependency only if the module's active version has it, as a token with wider rights has then approved it.
func (a *authorizer) authorizeManifest(ctx context.Context, manifest *wire.Manifest) *problem {
	credential := getCredential(ctx)
	dependencies := listForeignDependencies(credential, manifest)
	if failure := a.authorizeModule(credential, manifest.Module); failure != nil || len(dependencies) == 0 {
		return failure
	}
	if failure := confirmCatalog(ctx, a.backend); failure != nil {
		return failure
	}
	var approved []string
	if modules := a.backend.GetCatalog(); modules != nil {
		for _, module := range modules.GetWireCatalog().Modules {
			if active := modules.GetVersion(module.ActiveCodeHash); active != nil && module.Name == manifest.Module {
				approved = listForeignDependencies(credential, active.Manifest)
			}
		}
	}
	for _, dependency := range dependencies {
		if !slices.Contains(approved, dependency) {
			return a.refuseToken(credential, "is limited to modules "+strings.Join(credential.Modules, ", ")+
				", and unlike the active version, this one "+truncateText(dependency))
		}
	}
	return nil
}
