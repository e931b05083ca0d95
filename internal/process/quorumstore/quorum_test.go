package quorumstore_test

import (
	"crypto/rand"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// The location that missed the write and the one that lost it are a majority, and answer first.
func TestReadsWaitForTheOnlyLocationThatStillHasAWrite(t *testing.T) {
	forEachPair(t, func(t *testing.T, missed, rolledBack int) {
		backends, writer := createArchive(t)
		oldCopy := backends[rolledBack].CopyObjects()
		backends[missed].SetFaults(down)
		require.NoError(t, writer.writeObject("new"))
		backends[missed].SetFaults(faultstore.Faults{})
		backends[rolledBack].ReplaceObjects(oldCopy)
		backends[3-missed-rolledBack].SetFaults(faultstore.Faults{Latency: 500 * time.Millisecond})

		content, err := openNode(t, "", backends...).Read(t.Context(), objectPrefix+"new")
		require.NoError(t, err)
		require.Equal(t, "new", string(content))
		openNode(t, "", backends...).requireObjects("new", "old")
	})
}

func TestTwoLostLocationsAreAnErrorAndNeverAnEmptyArchive(t *testing.T) {
	forEachPair(t, func(t *testing.T, emptied, unreachable int) {
		backends, running := createArchive(t)
		backends[emptied].ReplaceObjects(nil)
		backends[unreachable].SetFaults(down)
		for _, node := range []*testNode{running, openNode(t, "", backends...)} {
			require.ErrorIs(t, node.writeObject("new"), quorumstore.ErrNoQuorum)
			_, err := node.listObjects()
			require.ErrorIs(t, err, quorumstore.ErrNoQuorum)
			_, err = node.Read(t.Context(), objectPrefix+"absent")
			require.ErrorIs(t, err, quorumstore.ErrNoQuorum)
			require.NotErrorIs(t, err, blobstore.ErrNotFound)
		}
		require.Empty(t, listStoredObjects(backends[emptied]))
	})
}

func TestWriteDoesNotCountALocationThatIsEmptiedDuringIt(t *testing.T) {
	forEachPair(t, func(t *testing.T, emptied, unreachable int) {
		backends, node := createArchive(t)
		backends[unreachable].SetFaults(down)
		backends[emptied].SetFaults(faultstore.Faults{BeforeWrite: func(string) { backends[emptied].ReplaceObjects(nil) }})
		require.ErrorIs(t, node.writeObject("new"), quorumstore.ErrNoQuorum)
	})
}

// A node that lists its restore's marker does not write it again.
func TestListingCompletesAPartialWrite(t *testing.T) {
	forEachPair(t, func(t *testing.T, holder, _ int) {
		backends, _ := createArchive(t)
		require.NoError(t, blobstore.NewWithBackend(backends[holder], faultstore.GetKeys).Write(t.Context(), objectPrefix+"marker", []byte("marker")))
		openNode(t, "", backends...).requireObjects("marker", "old")
		backends[holder].SetFaults(down)
		openNode(t, "", backends...).requireObjects("marker", "old")
	})
}

func TestSilentOrSlowLocationDelaysOnlyTheFirstCalls(t *testing.T) {
	for _, latency := range []time.Duration{time.Hour, 3 * time.Second, 900 * time.Millisecond} {
		forEachPair(t, func(t *testing.T, slow, _ int) {
			backends, node := createArchive(t)
			backends[slow].SetFaults(faultstore.Faults{Latency: latency})
			start := time.Now()
			for range 10 {
				require.NoError(t, node.UsePinned(t.Context(), func(pinned *quorumstore.Store) error {
					_, err := pinned.Read(t.Context(), objectPrefix+"old")
					for index := 0; index < 5 && err == nil; index++ {
						err = pinned.Write(t.Context(), objectPrefix+"new", nil)
					}
					return err
				}))
			}
			require.LessOrEqual(t, time.Since(start), 5*time.Second)
			_ = node.Probe(t.Context())
			require.Equal(t, quorumstore.StateUnreachable, node.ListStatuses()[slow].State)
		})
	}
}

func TestLocationThatHasReturnedReplacesOneThatFallsSilent(t *testing.T) {
	forEachPair(t, func(t *testing.T, first, second int) {
		backends, node := createArchive(t)
		backends[first].SetFaults(silent)
		require.NoError(t, node.writeObject("a"))
		backends[first].SetFaults(faultstore.Faults{})
		backends[second].SetFaults(silent)
		start := time.Now()
		require.NoError(t, node.writeObject("b"))
		require.LessOrEqual(t, time.Since(start), 4*time.Second)
		node.requireObjects("a", "b", "old")
	})
}

func TestSilentLocationKeepsNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backends, node := createArchive(t)
		backends[1].SetFaults(silent)
		synctest.Wait()
		goroutineCount := runtime.NumGoroutine()
		var writers sync.WaitGroup
		for range 200 {
			writers.Go(func() { require.NoError(t, node.writeObject("new")) })
		}
		writers.Wait()
		synctest.Wait()
		require.LessOrEqual(t, runtime.NumGoroutine(), goroutineCount+2)
		backends[1].TakeCounts()
		require.NoError(t, node.writeObject("new"))
		callCount, _ := backends[1].TakeCounts()
		require.Zero(t, callCount)
	})
}

// Each location has another encryption of the object, and another damaged block.
func TestObjectTakesEachBlockFromAnIntactCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = objectPrefix + "large"
		backends, node := createArchive(t)
		blocks := [][]byte{makeRandomBytes(40 << 10), makeRandomBytes(40 << 10), makeRandomBytes(40 << 10)}
		for index, backend := range backends {
			require.NoError(t, blobstore.NewWithBackend(backend, faultstore.GetKeys).Write(t.Context(), name, blocks...))
			damageObject(backend, name, index*(40<<10)+1000)
		}
		opened, openErr := node.OpenObject(t.Context(), name)
		loaded, loadErr := node.LoadObject(t.Context(), name)
		require.NoError(t, openErr)
		require.NoError(t, loadErr)
		for index, expected := range blocks {
			for _, object := range []*quorumstore.Object{opened, loaded} {
				block, err := object.ReadBlock(t.Context(), index)
				require.NoError(t, err)
				require.Equal(t, expected, block)
			}
		}
	})
}

func TestDamagedSoleCopyIsNotReportedAsAbsent(t *testing.T) {
	forEachPair(t, func(t *testing.T, holder, _ int) {
		backends, node := createArchive(t)
		require.NoError(t, backends[holder].Write(t.Context(), objectPrefix+"damaged", []byte("bytes")))
		_, err := node.Read(t.Context(), objectPrefix+"damaged")
		require.ErrorIs(t, err, blobstore.ErrDamaged)
	})
}

func damageObject(backend *faultstore.Backend, name string, offset int) {
	objects := backend.CopyObjects()
	objects[name] = slices.Clone(objects[name])
	objects[name][offset] ^= 1
	backend.ReplaceObjects(objects)
}

func makeRandomBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.Read(content) // Never fails.
	return content
}
