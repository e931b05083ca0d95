package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/nivara-health/quorate/client"
)

func Example() {
	file, err := client.LoadClusterFile("D/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.New(file.GetConfig())
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	result, err := cluster.Submit(context.Background(), client.Command{
		Module:  "claims",
		Name:    "register_provider",
		Request: `{"provider_id": "r05/P1", "bank_account": "021000021-1234"}`,
	})
	switch {
	case err != nil:
		fmt.Println("failed:", client.GetCode(err))
	case result.Rejection != nil:
		fmt.Println("rejected:", result.Rejection.Code)
	default:
		fmt.Println("saved at log index", result.Receipt.LogIndex)
	}
}
