package version

// TimeConfirmations marks the outcome of a query that has called ctx.Now. A strong one is answered once every node's clock has reached that time.
const TimeConfirmations Rule = Fifth
