# The payer example

A model that tried the product as a new user wrote a payer module of 582 lines, with three handwritten indexes and four cursor chains. `examples/payer` has its
review queue, look-up, repricing, payment run and ACH returns on indexes, jobs and tracked payments. It omits that module's prior authorization, termination and retention.

| Question | Options | Choice |
|---|---|---|
| What a transfer pays | A list of claims, or the provider's balance | The balance. A list needs a paged sum for each provider, and a repricing would have to amend paid lines. A lost transfer is then booked by one subtraction. |
| The first run's time | The next Monday by `ctx.Now`, or a field of the request | The request. A run's ID is the business key, so it must not change when the command is resubmitted after a restore. |
| Repricing | Started by `set_fee`, or by a command of its own | Its own, since a new fee does not always apply to earlier claims. |
| A return | Pay again at the next run, or clear the account | Clear it, if it is still the transfer's. A closed account would return every later transfer too. |

The first version also handled a run that repeats a lost transfer before the lost-payment handler has booked it. No row is visited during a payment hold, so that code was removed.

Two runs on real processes, each made once, with three nodes and four partitions:

- 30,000 claims of 200 providers, with a repricing, a payment run, duplicated events and a node killed meanwhile. Balances and unreturned transfers summed to the 27,000 priced claims at the new fee.
- A restore without roll-forward that lost a payment run and one claim. After the release and the claim's resubmission, both balances were 0, and the bank had no second transfer.
