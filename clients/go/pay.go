// Pays 250 from account 1 to account 2 through a generated client, and reads the payment back.
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"example/kedge"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: pay URL TOKEN KEY")
	}
	url, token, key := os.Args[1], os.Args[2], os.Args[3]
	config := kedge.NewConfiguration()
	config.Servers = kedge.ServerConfigurations{{URL: url}}
	config.HTTPClient = &http.Client{Timeout: 15 * time.Second}
	api := kedge.NewAPIClient(config).DefaultAPI
	ctx := context.WithValue(context.Background(), kedge.ContextAccessToken, token)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()

	request := kedge.TransferRequest{From: "1", To: kedge.PtrString("2"), Amount: kedge.PtrString("250")}
	paid, err := pay(ctx, api, key, request)
	if err != nil {
		log.Fatalf("key %q: %v", key, err)
	}

	found, _, err := api.GetKeyByBody(ctx).KeyRequest(kedge.KeyRequest{Account: request.From, Key: key}).Execute()
	if err != nil {
		log.Fatal(err)
	}
	whole, _, err := api.GetTransfer(ctx, found.Id).Execute()
	if err != nil {
		log.Fatal(err)
	}
	leg := whole.Legs[0]
	fmt.Printf("%s %s to %s, replayed: %t\n", whole.Status, leg.Amount, leg.To, paid.Replayed)
}

// pay sends the same request with the same key for as long as that may help.
// With the default wait, no error means that the payee has the money.
func pay(ctx context.Context, api *kedge.DefaultAPIService, key string, request kedge.TransferRequest) (*kedge.Transfer, error) {
	for {
		transfer, response, err := api.CreateTransfer(ctx).IdempotencyKey(key).TransferRequest(request).Execute()
		// An error with the status 200 means that the answer was cut short.
		isTransient := response == nil || response.StatusCode == 200 || response.StatusCode == 408 || response.StatusCode == 429 || response.StatusCode >= 500
		if err == nil || !isTransient || ctx.Err() != nil {
			return transfer, err
		}
		time.Sleep(time.Second)
	}
}
