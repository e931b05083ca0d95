# An outage of all links ended in a cold start

An independent model tester found it at `fc25118`, with `history/network_outage_cold_start`. After 6 s without any peer link, 6 to 8 of 8 partitions
had a cold start, 40 of 40 claims ended as `too_old`, and 40 later payouts needed review.

## Cause and fix

They, the cost and the test are those of [cold_start_after_network_outage.md](cold_start_after_network_outage.md). The script now gives 0 of each.
