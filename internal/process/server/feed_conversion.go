package server

import (
	"cmp"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// pageFormatter converts one page of changes or rows to JSON.
type pageFormatter func(*feed.Converter) ([]byte, error)

// convertPage looks for the name of a row's field in the node's catalog, then in the control group's, and then in
// the partition's staged versions, which outlast a deployment that the control group has lost.
func (f partitionFeed) convertPage(kind string, tables []*wire.ExportedTable, format pageFormatter) (any, *problem) {
	page, converter, failure := f.convertWithCatalog(format, nil)
	if failure == nil && converter.HasUndeclaredField {
		if failure := confirmCatalog(f.ctx, f.server.backend); failure != nil {
			return nil, failure
		}
		page, converter, failure = f.convertWithCatalog(format, nil)
	}
	if failure == nil && converter.HasUndeclaredField {
		var lostVersions []*schema.Module
		if lostVersions, failure = f.fetchLostVersions(); failure == nil {
			page, converter, failure = f.convertWithCatalog(format, lostVersions)
		}
	}
	if failure != nil {
		return nil, failure
	}
	return page, f.recordPage(kind, tables, converter)
}

// convertWithCatalog calls format with the node's turn to convert.
func (f partitionFeed) convertWithCatalog(
	format pageFormatter, lostVersions []*schema.Module,
) (page []byte, _ *feed.Converter, _ *problem) {
	mutex, modules := &f.server.feedConversionMutex, f.server.backend.GetCatalog()
	fetched := map[execution.CodeHash]*schema.Module{}
	getVersion := func(codeHash []byte) (_ *schema.Module, err error) {
		if found := cmp.Or(modules.GetVersion(codeHash), fetched[execution.CodeHash(codeHash)]); found != nil {
			return found, nil
		}
		mutex.Unlock()
		defer mutex.Lock()
		fetched[execution.CodeHash(codeHash)], err = f.fetchVersion(codeHash)
		return fetched[execution.CodeHash(codeHash)], err
	}
	listVersions := func(module string) []*schema.Module {
		return slices.DeleteFunc(slices.Concat(modules.ListVersions(module), lostVersions),
			func(version *schema.Module) bool { return version.Manifest.Module != module })
	}
	mutex.Lock()
	defer mutex.Unlock()
	if err := f.ctx.Err(); err != nil {
		return nil, nil, newProblem(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	converter := &feed.Converter{
		Partition: f.partition, GetVersion: getVersion, ListVersions: listVersions,
		Modules: getCredential(f.ctx).Modules, Tenant: getPrincipal(f.ctx).tenant,
	}
	page, err := format(converter)
	if err != nil {
		return nil, nil, newProblem(wire.Code_CODE_UNAVAILABLE, "partition %d: %v", f.partition, err)
	}
	return page, converter, nil
}

// fetchVersion serves a catalog that lags or has been rolled back. A partition keeps every version that it has run.
func (f partitionFeed) fetchVersion(codeHash []byte) (*schema.Module, error) {
	response, failure := f.executeRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_ReadManifest{ReadManifest: codeHash}})
	if failure != nil {
		return nil, errors.New(failure.detail)
	}
	return schema.CompileShared(response.GetManifest())
}

// fetchLostVersions returns the partition's staged versions that the catalog lacks.
func (f partitionFeed) fetchLostVersions() (versions []*schema.Module, _ *problem) {
	response, failure := f.executeRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_ListVersions{ListVersions: true}})
	if failure != nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "list the versions of partition %d: %s", f.partition, failure.detail)
	}
	for _, codeHash := range response.GetCodeHashes() {
		if f.server.backend.GetCatalog().GetVersion(codeHash) != nil {
			continue
		}
		version, err := f.fetchVersion(codeHash)
		if err != nil {
			return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "partition %d: %v", f.partition, err)
		}
		versions = append(versions, version)
	}
	return versions, nil
}
