// Package versiongate refuses the requests of an active module version that must not run yet.
//
// Nothing is logged, because earlier releases must apply the same entries: a refused request never reaches the log.
package versiongate

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Gate belongs to the apply loop.
type Gate struct {
	*view.Replica
	ColdStart *coldstart.Check

	lost *lostDeployments
}

// RefuseCommand reports whether it has refused r. The retry of a command that has run keeps its answer.
func (g *Gate) RefuseCommand(r *request.Request) bool {
	if r.GetCommand() == nil {
		return false
	}
	var err error
	if bars := g.listBars(); len(bars) > 0 {
		err = g.checkVersions(r.GetCommand().Module, func(active *modules.Version) error { return checkBars(bars, active) })
	}
	return err != nil && !g.GetMachine().HasEarlierResult(r.GetCommand()) && g.refuseRequest(r, err)
}

func (g *Gate) refuseRequest(r *request.Request, err error) bool {
	g.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d: %v", g.ID, err)
	return true
}

// checkVersions returns the first error of check for the active version of module, or for one that it can call, also
// indirectly. That includes those that it can send to, since nothing refuses a send once it has committed.
func (g *Gate) checkVersions(module string, check func(*modules.Version) error) error {
	names := append(make([]string, 0, 8), module)
	for index := 0; index < len(names); index++ {
		active := g.GetMachine().GetModules().GetActiveVersion(names[index])
		if active == nil {
			continue
		}
		if err := check(active); err != nil {
			return err
		}
		for _, imported := range active.Manifest.Imports {
			if !slices.Contains(names, imported.Module) {
				names = append(names, imported.Module)
			}
		}
		for _, target := range active.Manifest.Targets {
			if !slices.Contains(names, target.Module) {
				names = append(names, target.Module)
			}
		}
	}
	return nil
}
