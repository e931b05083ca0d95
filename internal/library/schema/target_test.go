package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// newSender returns a module that sends "submit" with the request of receiver.
func newSender(receiver *wire.Manifest) *wire.Manifest {
	return &wire.Manifest{Module: "intake", Targets: []*wire.Target{{Module: "claims", Handler: "submit", Request: receiver.Handlers[0].Request}}}
}

func TestEitherModuleDeploysAloneUnlessASendWouldBreak(t *testing.T) {
	plain, withNote := schematest.NewManifest, schematest.NewManifestWithNote
	require.NoError(t, CheckCompatibility(&wire.Catalog{}, newSender(plain())), "the receiver may come later")
	require.NoError(t, CheckCompatibility(schematest.NewCatalog(withNote()), newSender(plain())))
	require.NoError(t, CheckCompatibility(schematest.NewCatalog(newSender(plain())), withNote()))
	require.NoError(t, CheckCompatibility(schematest.NewCatalog(newSender(withNote()), newSender(plain())), plain()), "the active sender has dropped the field")

	const unknownNote = "intake sends claims/submit: field note: is sent, but unknown to the receiver"
	require.ErrorContains(t, CheckCompatibility(schematest.NewCatalog(plain()), newSender(withNote())), unknownNote)
	require.ErrorContains(t, CheckRollback(schematest.NewCatalog(newSender(withNote())), plain()), unknownNote)

	changed := plain()
	changed.Handlers[0].Request[4].Fields[1].Kind = wire.FieldKind_FIELD_KIND_UINT
	require.ErrorContains(t, CheckCompatibility(schematest.NewCatalog(newSender(plain()), &wire.Manifest{Module: "intake"}), changed),
		"field lines.billed_cents: type changes", "an inactive version may have pending timers")
	changed = plain()
	changed.Handlers[0].Request = changed.Handlers[0].Request[1:]
	require.ErrorContains(t, CheckCompatibility(schematest.NewCatalog(plain()), newSender(changed)), "field claim_id: is required by the receiver")
	changed = plain()
	changed.Handlers[0].Name = "renamed"
	require.ErrorContains(t, CheckCompatibility(schematest.NewCatalog(newSender(plain())), changed), "the receiver has no such command")
}

func TestCompileChecksATargetOfTheModuleItself(t *testing.T) {
	manifest := schematest.NewManifest()
	manifest.Targets = newSender(schematest.NewManifestWithNote()).Targets
	_, err := Compile(manifest)
	require.EqualError(t, err, `target "claims/submit": field note: is sent, but unknown to the receiver`)
}
