package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestNamingAnUnknownFieldLoadsNoVersion(t *testing.T) {
	const versionCount = 20
	c := newTestCluster(t, 0)
	staleCatalog := c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
		for _, handler := range manifest.Handlers {
			if handler.Name == "run1" {
				handler.Request = append(handler.Request, schematest.NewInt(9, "limit"))
			}
		}
	})
	for index := uint64(3); index <= versionCount; index++ {
		c.deploy(fmt.Sprint("v", index), index)
	}
	c.reopen(0)
	command, err := staleCatalog.BuildCommand(c.makeID(), "script", "run1", []byte(`{"script":"add:a/1:a","id0":"a/1","limit":0}`))
	require.NoError(t, err)
	loadedCount := c.partitions[0].modules.CountLoadedVersions()
	require.Less(t, loadedCount, versionCount)
	for range 2 {
		require.Equal(t, "field limit: is unknown", c.submit(command).Message)
	}
	require.Equal(t, loadedCount, c.partitions[0].modules.CountLoadedVersions())
}
