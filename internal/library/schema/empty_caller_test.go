package schema

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestRequiredRoleAppliesToWorkWithoutACaller(t *testing.T) {
	guarded := &Handler{Handler: &wire.Handler{Name: "approve", RequiredRoles: []string{"claims:approver"}}}
	require.Error(t, guarded.AuthorizeInherited(wire.NewCaller("clinic", "P1", []string{"submit"}), nil))
	knownbug.ExpectFailure(t, "empty_caller_skips_requirements", func() error {
		if guarded.AuthorizeInherited(nil, nil) == nil {
			return errors.New("work that was logged below protocol 4 may call a handler that requires a role")
		}
		return nil
	})
}
