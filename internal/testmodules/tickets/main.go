// Command tickets is a module whose rows have secondary indexes.
package main

import "github.com/nivara-health/quorate/sdk"

type ticket struct {
	sdk.UnknownFields
	Owner    string   `quorate:"1,owner"`
	Revision int64    `quorate:"2,revision"`
	Priority int64    `quorate:"3,priority,optional"`
	IsClosed bool     `quorate:"4,is_closed,optional"`
	Tags     []string `quorate:"5,tags,optional"`
}

type putRequest struct {
	DeskID string `quorate:"1,desk_id"`
	// OtherDeskID gets a copy in the same transaction. It may equal DeskID.
	OtherDeskID string `quorate:"2,other_desk_id"`
	Key         string `quorate:"3,key"`
	Ticket      ticket `quorate:"4,ticket"`
	// Action is empty, "delete", or "reject" for a rejection after the writes.
	Action string `quorate:"5,action,optional"`
}

type listRequest struct {
	// Owner also selects the query's home.
	Owner string `quorate:"1,owner"`
	// Index is "by_owner", "by_tag" or "open".
	Index string `quorate:"2,index"`
	// Prefix is an owner or a tag. If it is empty, the scan covers all keys.
	Prefix string `quorate:"3,prefix,optional"`
	Limit  int    `quorate:"4,limit,optional"`
	Cursor string `quorate:"5,cursor,optional"`
	// ReadsDeskID names an entity that the query reads beside the index.
	ReadsDeskID string `quorate:"6,reads_desk_id,optional"`
}

type listedTicket struct {
	DeskID string `quorate:"1,desk_id"`
	Key    string `quorate:"2,key"`
	Ticket ticket `quorate:"3,ticket"`
}

type ticketPage struct {
	Tickets []listedTicket `quorate:"1,tickets"`
	Cursor  string         `quorate:"2,cursor,optional"`
	// DeskTickets are the rows of listRequest.ReadsDeskID: all of them by a scan of the table, and then each by its key.
	DeskTickets []listedTicket `quorate:"3,desk_tickets,optional"`
}

var (
	desks   = sdk.NewEntityType("desk")
	tickets = sdk.NewTable[ticket](desks, "tickets")
	byOwner = sdk.NewIndex(tickets, "by_owner", "owner", "priority").RequireTenant("owner")
	byTag   = sdk.NewIndex(tickets, "by_tag", "tags")
	open    = sdk.NewIndex(tickets, "open", "priority").FilterRows("is_closed", false)
)

// putTicket never lowers a revision, so that a late command changes nothing.
func putTicket(ctx *sdk.Context, request putRequest) (sdk.Empty, error) {
	for _, deskID := range []string{request.DeskID, request.OtherDeskID} {
		if stored, _ := tickets.Get(ctx, deskID, request.Key); request.Action == "delete" {
			tickets.Delete(ctx, deskID, request.Key)
		} else if stored.Revision < request.Ticket.Revision {
			tickets.Put(ctx, deskID, request.Key, request.Ticket)
		}
	}
	if request.Action == "reject" {
		return sdk.Empty{}, sdk.Reject("rejected", "action is reject")
	}
	return sdk.Empty{}, nil
}

func listTickets(ctx *sdk.Context, request listRequest) (page ticketPage, err error) {
	index, keys := open, sdk.Range{Limit: request.Limit}
	switch request.Index {
	case "by_owner":
		index = byOwner
	case "by_tag":
		index = byTag
	}
	if request.Prefix != "" {
		keys.Prefix = index.MakeKey(request.Prefix)
	}
	if request.ReadsDeskID != "" {
		tickets.Get(ctx, request.ReadsDeskID, "")
	}
	scanned := index.Scan(ctx, keys, request.Cursor)
	for _, entry := range scanned.Entries {
		page.Tickets = append(page.Tickets, listedTicket{entry.EntityID, entry.Key, entry.Row})
	}
	page.Cursor = scanned.NextCursor
	if request.ReadsDeskID != "" {
		for _, entry := range tickets.Scan(ctx, request.ReadsDeskID, sdk.Range{Prefix: "k"}).Entries {
			row, _ := tickets.Get(ctx, request.ReadsDeskID, entry.Key)
			page.DeskTickets = append(page.DeskTickets, listedTicket{request.ReadsDeskID, entry.Key, entry.Row}, listedTicket{request.ReadsDeskID, entry.Key, row})
		}
	}
	return page, nil
}

var module = &sdk.Module{
	Name:        "tickets",
	EntityTypes: []*sdk.EntityType{desks},
	Handlers: []sdk.Handler{
		sdk.Command("put_ticket", putTicket, desks.Declare("{desk_id}", tickets.Declare("{key}")), desks.Declare("{other_desk_id}", tickets.Declare("{key}"))),
		sdk.Query("list_tickets", listTickets, desks.Declare("{owner}")).RequireTenant("owner"),
	},
}

func init() { sdk.Register(module) }

func main() {}
