# A lost payment in the listings of two gateways was booked twice

**Found by** a model tester.

**How it showed.** A restore lost a paid wire. Both gateways listed it, and both handlers booked it.

**Cause.** Records and deliveries were kept for each gateway, but a key is unique in the cluster.

**Fix.** A delivery reads the other gateways' records. A handler runs only if no other gateway that lists the key, or has yet to compare its listing, has an effect with the body's fields. Once one record is closed, those of gateways with the same `list_url` close too; with another URL, two banks may have paid, so an operator decides.

Choosing the first gateway was rejected: it books a wire as an ACH credit. The key does not reveal its effect.

**Cost.** A payment that fits both gateways is booked by an operator, as in the script, which ends with the hold open and nothing booked.

**Test.** `TestLostPaymentThatFitsTwoGatewaysIsBookedOnceByAnOperator` and `TestLostPaymentThatFitsOneGatewayClosesBothRecords` in `internal/protocol/matching`.
