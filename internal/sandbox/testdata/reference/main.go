// Command reference is a test module that reads the same keys of a reference table with Get and with GetMany.
package main

import (
	"runtime"

	"github.com/nivara-health/quorate/sdk"
)

type rate struct {
	sdk.UnknownFields
	Text  string  `quorate:"1,text"`
	Cents []int64 `quorate:"2,cents"`
}

type copyRequest struct {
	Keys    []string `quorate:"1,keys"`
	IsBatch bool     `quorate:"2,is_batch"`
}

var (
	rates        = sdk.NewReferenceTable[rate]("rates")
	readerEntity = sdk.NewEntityType("reader")
	copies       = sdk.NewTable[rate](readerEntity, "copies")
)

// copyRates stores the row of each key in copies. An absent row gets a prefix before its key.
func copyRates(ctx *sdk.Context, request copyRequest) (sdk.Empty, error) {
	lookups := make([]sdk.Lookup[rate], len(request.Keys))
	for index, key := range request.Keys {
		lookup := &lookups[index]
		*lookup = sdk.Lookup[rate]{Key: key, Found: true, Row: rate{Text: "stale", Cents: []int64{1}}}
		if !request.IsBatch {
			lookup.Row, lookup.Found = rates.Get(ctx, key)
		}
	}
	if request.IsBatch {
		rates.GetMany(ctx, lookups)
	}
	runtime.GC()
	for _, lookup := range lookups {
		if !lookup.Found {
			lookup.Key = "absent " + lookup.Key
		}
		copies.Put(ctx, "1", lookup.Key, lookup.Row)
	}
	return sdk.Empty{}, nil
}

func init() {
	sdk.Register(&sdk.Module{
		Name: "reference", EntityTypes: []*sdk.EntityType{readerEntity},
		ReferenceTables: []sdk.AnyReferenceTable{rates},
		Handlers:        []sdk.Handler{sdk.Command("copy_rates", copyRates, readerEntity.Declare("1"))},
	})
}

func main() {}
