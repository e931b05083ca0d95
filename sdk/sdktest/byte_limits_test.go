package sdktest_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// The runtime charges each row for its entity and table, so many empty or absent rows reach its limits.
func TestByteLimitsCountRowAddresses(t *testing.T) {
	entity := sdk.NewEntityType("reader")
	pages, entityID := sdk.NewTable[cursorPage](entity, "pages"), strings.Repeat("r", limits.MaxEntityIDBytes)
	echo := func(_ *sdk.Context, page cursorPage) (cursorPage, error) { return page, nil }
	harness := sdktest.New(t, &sdk.Module{
		Name: "m", EntityTypes: []*sdk.EntityType{entity}, Handlers: []sdk.Handler{sdk.Query("echo", echo, entity.Declare("{id}"))},
	})
	for expected, access := range map[string]func(*sdk.Context, string){
		"reads more than":  func(ctx *sdk.Context, key string) { pages.Get(ctx, entityID, key) },
		"writes more than": func(ctx *sdk.Context, key string) { pages.Put(ctx, entityID, key, cursorPage{}) },
	} {
		require.ErrorContains(t, harness.Run(func(ctx *sdk.Context) error {
			for index := range limits.MaxWrittenBytes / len(entityID) {
				access(ctx, strconv.Itoa(index))
			}
			return nil
		}), expected)
	}
}
